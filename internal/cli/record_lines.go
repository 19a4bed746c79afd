package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/pflag"

	"peerstat/internal/ingest/logfeed"
	"peerstat/internal/ingest/logline"
)

// lineOptions are the record command's flags that say what becomes of a line.
type lineOptions struct {
	field, unit, count              string
	scale                           float64
	labelFields                     []string
	countLines, sums, spreads, sets []string
}

func (o *lineOptions) flags() *pflag.FlagSet {
	flags := new(pflag.FlagSet)
	flags.StringVar(&o.field, "field", "", "the number is this `FIELD` of the line (default: the whole line)")
	flags.Float64Var(&o.scale, "scale", 1, "multiply that number by this `factor`")
	flags.StringVar(&o.unit, "unit", "", "record durations such as 1.5s in this `unit`: ns, us, ms or s")
	flags.StringVar(&o.count, "count", "", "also count the numbers in this `counter`")
	flags.StringArrayVar(&o.countLines, "count-lines", nil, "count the lines in this `counter`, with or without a number; repeatable")
	flags.StringArrayVar(&o.sums, "sum", nil, "add a field's whole numbers to a counter, as `NAME=FIELD`; repeatable")
	flags.StringArrayVar(&o.spreads, "distribution", nil, "record a field in a further distribution, as `NAME=FIELD`; repeatable")
	flags.StringArrayVar(&o.sets, "set", nil, "count a field's different values in a set, as `NAME=FIELD`; repeatable")
	flags.StringSliceVar(&o.labelFields, "label-field", nil, "give every metric a label from each line, as `NAME=FIELD`; repeatable")
	return flags
}

// reader checks the flags and the arguments.
func (o *lineOptions) reader(path string, args []string, labels map[string]string) (_ *logfeed.Reader, err error) {
	cfg := logfeed.Config{Path: path, Labels: labels}
	if cfg.LabelFields, err = parseLabelFields(o.labelFields); err != nil {
		return nil, err
	}
	var counts []string
	if o.count != "" {
		counts = []string{o.count}
	}
	first := logfeed.Metric{Field: o.field, Scale: &o.scale, Unit: o.unit}
	var m logfeed.Metric
	for _, flag := range []struct {
		name      string
		args      []string
		into      *string
		base      logfeed.Metric
		withField bool
	}{
		{"the distribution", args, &m.Distribution, first, false},
		{"--count", counts, &m.Count, first, false},
		{"--count-lines", o.countLines, &m.CountLines, logfeed.Metric{}, false},
		{"--sum", o.sums, &m.Sum, logfeed.Metric{Unit: o.unit}, true},
		{"--distribution", o.spreads, &m.Distribution, logfeed.Metric{Unit: o.unit}, true},
		{"--set", o.sets, &m.Set, logfeed.Metric{}, true},
	} {
		for _, arg := range flag.args {
			m = flag.base
			if *flag.into, err = parseMetric(&m, arg, flag.withField); err != nil {
				return nil, fmt.Errorf("%s %.80q: %w", flag.name, arg, err)
			}
			if flag.name == "--distribution" && o.scale != 1 {
				if m.Scale == nil {
					return nil, fmt.Errorf("--scale goes with --field; give --distribution %.80s a factor of its own, such as *%v or *1", arg, o.scale)
				}
				if *m.Scale == 1 { // The follower keeps the name, and so the position, that it has with no factor.
					m.Scale = nil
				}
			}
			cfg.Metrics = append(cfg.Metrics, m)
		}
	}
	switch {
	case len(args) > 1 || len(args) == 0 && (o.count != "" || cfg.Metrics == nil):
		return nil, errOneName
	case len(args) == 0 && o.scale != 1 && len(o.sums)+len(o.spreads) > 0:
		return nil, errors.New("--scale goes with --field; scale any other number as in --sum busy_ms=rt*1000")
	}
	return logfeed.NewReader(cfg)
}

var (
	errOneName = errors.New("give one name for the numbers, as in: peerstat record --stdin request_ms")
	// metricArg matches NAME[LABELS]=FIELD*FACTOR, of which all but the name may be left out.
	metricArg = regexp.MustCompile(`^([^\[=]*)(?:\[([^\]]+)\])?(?:=([^*]+)(?:\*(.+))?)?$`)
)

// parseMetric returns the name in a flag's value, and puts the rest into m.
func parseMetric(m *logfeed.Metric, arg string, withField bool) (name string, err error) {
	parts := metricArg.FindStringSubmatch(arg)
	switch {
	case withField && (parts == nil || parts[3] == ""):
		return "", errors.New("write NAME=FIELD, or with labels and a factor NAME[LABEL=FIELD,...]=FIELD*1000")
	case withField:
		m.Field = parts[3]
	case parts == nil || parts[3] != "":
		return "", fmt.Errorf("%w, or with labels NAME[LABEL=FIELD,...]", errOneName)
	}
	if parts[4] != "" {
		m.Scale = new(float64)
		*m.Scale, err = logline.ParseNumber(parts[4])
	}
	if parts[2] != "" && err == nil {
		m.LabelFields, err = parseLabelFields(strings.Split(parts[2], ","))
	}
	return parts[1], err
}

// parseLabelFields reads NAME=FIELD, or a key that is its own name.
func parseLabelFields(args []string) (map[string]string, error) {
	fields := map[string]string{}
	for _, arg := range args {
		name, field, found := strings.Cut(arg, "=")
		if !found {
			field = name
		}
		name = strings.TrimSpace(name)
		if _, twice := fields[name]; twice {
			return nil, fmt.Errorf("the label %.80q is given twice", name)
		}
		fields[name] = field
	}
	return fields, nil
}
