package match

import (
	"regexp/syntax"
	"slices"
	"strings"
)

// Values returns the values of a label that pass, if a matcher spells them out, as in region=~"fra|sin". Otherwise it returns nil.
func (s Set) Values(label string) []string {
	s = slices.DeleteFunc(slices.Clone(s), func(m Matcher) bool { return m.Label != label })
	for _, m := range s {
		if values := m.values(); values != nil {
			return slices.DeleteFunc(values, func(value string) bool { return !s.Matches(func(string) string { return value }) })
		}
	}
	return nil
}

func (m Matcher) values() (values []string) {
	if m.Op == "=" {
		return []string{m.Value}
	}
	list := m.Value
	if strings.HasPrefix(list, "(") && strings.HasSuffix(list, ")") {
		list = strings.TrimPrefix(list[1:len(list)-1], "?:")
	}
	for text := range strings.SplitSeq(list, "|") {
		parsed, err := syntax.Parse(text, syntax.Perl)
		if m.Op != "=~" || err != nil || parsed.Op != syntax.OpLiteral || parsed.Flags&syntax.FoldCase != 0 {
			return nil
		}
		values = append(values, string(parsed.Rune))
	}
	return values
}
