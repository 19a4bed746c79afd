package alert

import (
	"log/slog"
	"strings"
	"testing"

	"peerstat/internal/testtool"
)

func TestBadSettingsAreExplained(t *testing.T) {
	rules := func(text string) []string {
		return []string{testtool.File(t, "groups: [{name: g, rules: ["+text+"]}]")}
	}
	for want, flags := range map[string]Flags{
		"--rules: absent.yml: no such file":  {Rules: []string{"absent.yml"}},
		"is a directory":                     {Rules: []string{t.TempDir()}},
		"larger than the 1 MiB":              {Rules: []string{testtool.File(t, strings.Repeat("#", maxFileBytes+1))}},
		"a second document":                  {Rules: []string{testtool.File(t, "groups: []\n---\ngroups: []")}},
		`"A": could not parse expression`:    {Rules: rules(`{alert: A, expr: "x >"}`)},
		"it has a second document":           {Rules: []string{testtool.File(t, "groups: []\n---\n# nothing\n---\ngroups: []")}},
		"mapping values are not allowed":     {Rules: []string{testtool.File(t, "groups: []\n---\ngroups: []\na: b: c")}},
		"rule B: it looks 1h5m back":         {Rules: rules(`{alert: B, expr: peerstat_fleet_total - peerstat_fleet_total offset 1h}`)},
		"rule A: it looks 2h back":           {Rules: rules(`{alert: A, expr: 'peerstat_fleet_max{__window__="2h"}'}`)},
		"rule A: it names a fixed time":      {Rules: rules(`{alert: A, expr: peerstat_fleet_max @ 1000}`)},
		"subqueries have over":               {Rules: rules(`{alert: A, expr: "max_over_time(x[1h:1ms])"}`)},
		"cannot make a label":                {Rules: rules(`{alert: A, expr: 'label_join(x, "", "-", "a")'}`)},
		"one of the fleet's totals":          {Rules: rules(`{record: peerstat_fleet_total, expr: x}`)},
		"field fro not found":                {Rules: rules(`{alert: A, expr: x, fro: 1m}`)},
		`annotation "a"`:                     {Rules: rules(`{alert: A, expr: x, annotations: {a: "{{ nothing }}"}}`)},
		"rule A: it looks 1h5m back":         {Rules: rules(`{record: a, expr: "rate(x[5m])"}, {alert: A, expr: "avg_over_time(a[1h])"}`)},
		"rule A: it gives a range vector":    {Rules: rules(`{alert: A, expr: "x[1m]"}`)},
		"rule a: a reads itself":             {Rules: rules(`{record: a, expr: b + 1}, {record: b, expr: "max_over_time(a[1m])"}`)},
		"--alertmanager needs --rules":       {Alertmanagers: []string{"http://alerts.test"}},
		"--alertmanager: a URL must begin":   {Rules: rules(""), Alertmanagers: []string{"alerts.test:9093"}},
		"--alert-webhook: a URL must begin":  {Rules: rules(""), Webhooks: []string{"https://user:secret@/secret"}},
		"--alert-webhook: alerts can go to ": {Rules: rules(""), Webhooks: strings.Fields("http://1 http://2 http://3 http://4 http://5 http://6 http://7 http://8 http://9")},
	} {
		if _, err := Load(flags); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestOnlyTheMeaningOfRulesAndReceiversChoosesTheLot(t *testing.T) {
	lot := func(text string, urls ...string) uint64 {
		c, err := Load(Flags{Rules: []string{testtool.File(t, text)}, Alertmanagers: urls})
		testtool.Must(t, err)
		return c.lot
	}
	const text = "groups: [{name: g, rules: [{alert: A, expr: x > 1}]}]"
	usual := lot(text, "http://a.test", "http://b.test")
	if lot("# A comment\n"+text, "http://b.test/", "http://a.test/api/v2/alerts") != usual {
		t.Error("the same settings are in another lot")
	}
	if lot(strings.Replace(text, "1", "2", 1), "http://a.test", "http://b.test") == usual || lot(text, "http://a.test") == usual {
		t.Error("other settings are in the same lot")
	}
}

func TestARuleThatDoesNotNameItsQuietCounterGetsAWarning(t *testing.T) {
	for expr, want := range map[string]bool{
		`min(rate(X[1m])) < 5`: true, `5 > avg by (region) (rate(X[1m]))`: true, `count(rate(X[1m]) == 0) > 0`: true, `lowest < 5`: true, `min(each) < 5`: true,
		`sum by (route) (rate(X[1m])) < 5`: false, `sum(rate(X[1m])) < 5`: false, `bottomk(3, rate(X[1m]) < 5)`: false, `each < 5`: false,
		`min(rate(X[1m])) > 5`: false, `count(rate(X[1m]) > 5) < 3`: false, `min(peerstat_fleet_mean) < 5`: false,
	} {
		rules := `{record: each, expr: 'rate(X[1m])'}, {record: lowest, expr: 'min(each)'}, {alert: A, expr: '` + expr + `'}`
		c, err := Load(Flags{Rules: []string{testtool.File(t, "groups: [{name: g, rules: ["+strings.ReplaceAll(rules, "X", "peerstat_fleet_total")+"]}]")}})
		testtool.Must(t, err)
		var logged strings.Builder
		if c.Warn(slog.New(slog.NewTextHandler(&logged, nil))); strings.Contains(logged.String(), "alert=A") != want {
			t.Errorf("for %s the log has %q", expr, &logged)
		}
	}
}
