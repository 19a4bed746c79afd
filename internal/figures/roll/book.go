package roll

import (
	"cmp"
	"slices"
)

// Book is the rolls of several regions, in order of region. The zero value is empty.
type Book []Page

// Page is one region's roll.
type Page struct {
	Region uint32
	Roll   Roll
}

// BookOf returns the book of pages that are in any order, and may repeat a region. It reorders them.
func BookOf(pages []Page) (b Book) {
	slices.SortFunc(pages, func(a, b Page) int { return cmp.Compare(a.Region, b.Region) })
	for _, page := range pages {
		b.Add(page.Region, page.Roll)
	}
	return b
}

func (b Book) find(region uint32) (int, bool) {
	return slices.BinarySearchFunc(b, region, func(p Page, region uint32) int { return cmp.Compare(p.Region, region) })
}

// Of returns a region's roll, which may be empty.
func (b Book) Of(region uint32) Roll {
	if at, found := b.find(region); found {
		return b[at].Roll
	}
	return nil
}

// Set replaces a region's roll.
func (b *Book) Set(region uint32, r Roll) {
	if at, found := b.find(region); found {
		(*b)[at].Roll = r
	} else if len(r) > 0 {
		*b = slices.Insert(*b, at, Page{region, r})
	}
}

// Add adds keys to a region's roll.
func (b *Book) Add(region uint32, more Roll) { b.Set(region, b.Of(region).Plus(more)) }
