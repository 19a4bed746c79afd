package summary

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
)

// Ceilings on Samples.
const (
	// MaxSampled is how many metrics they have: those with the lowest hashes.
	MaxSampled = 16
	// samplesAtLimit is how many a metric has, on average, when it has SeriesLimit series. It is full with fullSamples, and keeps
	// no more. A metric within its limit has so many less than once in 100,000, by chance.
	samplesAtLimit, fullSamples = 200, 266

	sampleSize     = 8
	maxSamplesSize = MaxSampled * fullSamples * sampleSize
)

// samplesTag comes before encoded Samples.
const samplesTag = 5

// Samples count the different series that the fleet has lately had of the metrics that never fold. They are an encoded list of
// about one in a thousand of those series, chosen by hash. Merging them again and again changes nothing, so nodes pass on all that they know.
type Samples string

// sample is a series, by 24 bits of its metric's hash and 24 of its own, and the last day on which it was written.
type sample uint64

const dayBits, seriesBits = 16, 24

func (s sample) day() uint16    { return uint16(s) }
func (s sample) series() uint64 { return uint64(s >> dayBits) }
func (s sample) metric() uint32 { return uint32(s >> (dayBits + seriesBits)) }

// SampleOf returns what a series that is written on some day since 1970 adds to Samples, which is usually nothing. Long labels count as several series.
func SampleOf(key Key, labels Labels, day uint16) Samples {
	limit, hash := uint64(key.Kind.SeriesLimit()), labels.Hash()
	weight := max(uint64(labels.cost()), 1+uint64(len(labels.text))*limit/maxMetricLabels)
	if hash>>seriesBits%limit >= weight*samplesAtLimit {
		return ""
	}
	return Samples(binary.BigEndian.AppendUint64(nil, uint64(key.sampled())<<(seriesBits+dayBits)|hash%(1<<seriesBits)<<dayBits|uint64(day)))
}

func (k Key) sampled() uint32 { return k.hash() >> 8 }

func (ss Samples) at(i int) sample {
	return sample(binary.BigEndian.Uint64([]byte(ss[i*sampleSize:][:sampleSize])))
}

func (ss Samples) all() []sample {
	all := make([]sample, len(ss)/sampleSize)
	for i := range all {
		all[i] = ss.at(i)
	}
	return all
}

func packSamples(all []sample) Samples {
	b := make([]byte, 0, sampleSize*len(all))
	for _, s := range all {
		b = binary.BigEndian.AppendUint64(b, uint64(s))
	}
	return Samples(b)
}

// Plus merges two lists. The result does not depend on their order.
func (ss Samples) Plus(other Samples) Samples {
	if ss == "" || other == "" || ss == other {
		return cmp.Or(ss, other)
	}
	all := append(ss.all(), other.all()...)
	slices.Sort(all)
	kept, metrics, inMetric := all[:0], 0, 0
	for i, s := range all {
		if i+1 < len(all) && all[i+1].series() == s.series() {
			continue
		}
		if len(kept) == 0 || kept[len(kept)-1].metric() != s.metric() {
			metrics, inMetric = metrics+1, 0
		}
		if inMetric++; metrics <= MaxSampled && inMetric <= fullSamples {
			kept = append(kept, s)
		}
	}
	return packSamples(kept)
}

// Between returns the samples of the series that were last written from one day to another.
func (ss Samples) Between(first, last uint16) Samples {
	return packSamples(slices.DeleteFunc(ss.all(), func(s sample) bool { return s.day() < first || s.day() > last }))
}

// Full reports whether a metric has more series than its limit. It does once the metric has about a third more.
func (ss Samples) Full(key Key) bool { return ss.Fill(key) >= 1 }

// Fill returns about how many times a metric has the series that make it full, or 0 if it is not full.
// A full metric keeps the samples with the lowest hashes, so the more series it has, the lower the last one is.
func (ss Samples) Fill(key Key) float64 {
	last := sort.Search(len(ss)/sampleSize, func(i int) bool { return ss.at(i).metric() >= key.sampled() }) + fullSamples - 1
	if last >= len(ss)/sampleSize || ss.at(last).metric() != key.sampled() {
		return 0
	}
	return (1 << seriesBits) / float64(ss.at(last).series()%(1<<seriesBits)+1)
}
