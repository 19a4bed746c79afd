package config

// This file reads the logs under follow. Their values are read as the flags' are.

import (
	"errors"
	"strconv"

	"go.yaml.in/yaml/v3"

	"peerstat/internal/ingest/logfeed"
)

// reader takes one key's value.
type reader func(setting) error

func (f *File) addLog(s setting) error {
	var log logfeed.Config
	addMetric := func(s setting) error {
		m, err := f.metric(s)
		log.Metrics = append(log.Metrics, m)
		return err
	}
	err := f.keysOf("a log", s, map[string]reader{
		"path": f.text(&log.Path), "label": f.pairs(&log.Labels), "label-field": f.pairs(&log.LabelFields),
		"metrics": func(s setting) error { return f.eachItem(s, addMetric) },
	})
	if err != nil {
		return err
	}
	f.Follow = append(f.Follow, log)
	if err := logfeed.Check(f.Follow); err != nil {
		return f.errorf(s.line, "%w", err)
	}
	return nil
}

func (f File) metric(s setting) (m logfeed.Metric, err error) {
	err = f.keysOf("a metric", s, map[string]reader{
		"distribution": f.text(&m.Distribution), "sum": f.text(&m.Sum), "count": f.text(&m.Count), "count-lines": f.text(&m.CountLines), "set": f.text(&m.Set),
		"field": f.text(&m.Field), "unit": f.text(&m.Unit), "label": f.pairs(&m.Labels), "label-field": f.pairs(&m.LabelFields),
		"scale": f.scalar(func(text string) error {
			scale, err := strconv.ParseFloat(text, 64)
			if m.Scale = &scale; err != nil {
				return errors.New("want a number")
			}
			return nil
		}),
	})
	return m, err
}

func (f File) scalar(set func(string) error) reader {
	return func(s setting) error {
		if err := setScalar(s.value, set); err != nil {
			return f.errorf(s.line, "%.60s: %w", s.name, err)
		}
		return nil
	}
}

func (f File) text(to *string) reader {
	return f.scalar(func(text string) error {
		*to = text
		return nil
	})
}

func (f File) pairs(to *map[string]string) reader {
	return func(s setting) error {
		*to = map[string]string{}
		return f.eachKey(s, func(pair setting) error {
			var text string
			err := f.text(&text)(pair)
			(*to)[pair.name] = text
			return err
		})
	}
}

func (f File) keysOf(what string, s setting, keys map[string]reader) error {
	return f.eachKey(s, func(key setting) error {
		if read, ok := keys[key.name]; ok {
			return read(key)
		}
		return f.errorf(key.line, "%.60q is no key of %s", key.name, what)
	})
}

func (f File) eachKey(s setting, read reader) error {
	if s.value.Kind != yaml.MappingNode {
		return f.errorf(s.line, `%s: want "name: value" pairs here`, s.name)
	}
	for _, entry := range entries(s.value) {
		if err := read(entry); err != nil {
			return err
		}
	}
	return nil
}

func (f File) eachItem(s setting, read reader) error {
	if s.value.Kind != yaml.SequenceNode && !isNull(s.value) { // Its items may all be commented out.
		return f.errorf(s.line, "%s: want a list here", s.name)
	}
	for _, item := range s.value.Content {
		if err := read(setting{s.name, item.Line, resolve(item)}); err != nil {
			return err
		}
	}
	return nil
}
