package logline

import (
	"fmt"
	"strings"
	"testing"
)

// decode returns, for each line that the records give, how many it stands for and its key n, or else the fault.
func decode(records ...string) string {
	var d Decoder
	var l Line
	var got []string
	for _, record := range records {
		times, err := d.Decode([]byte(record), &l)
		if err != nil {
			got = append(got, err.Error())
		} else if times > 0 {
			n, _ := l.Label(&Field{key: "n"})
			got = append(got, fmt.Sprintf("%dx%s", times, n))
		}
	}
	return strings.Join(got, " ")
}

func TestRecordsGiveTheLinesThatAProgramWrote(t *testing.T) {
	const stderr = "2027-01-10T04:19:19Z stderr "
	full := strings.Repeat("x", dockerPart-len(" n=1")) + " n=1"
	for name, c := range map[string]struct {
		records []string
		want    string
	}{
		"a number in parts":   {[]string{cri + "P a=b n=1", cri + "P 2", cri + "F 3", cri + "F n=4"}, "1x123 1x4"},
		"a blank at the cut":  {[]string{cri + "P a=b ", cri + "F n=1", cri + "P n=2", cri + "F  a=b"}, "1x1 1x2"},
		"an empty last part":  {[]string{cri + "P n=1", cri + "F ", cri + "P n=2", cri + "F", cri + "F "}, "1x1 1x2"},
		"JSON in parts":       {[]string{cri + `P {"a":"b`, cri + `F c","n":1}`}, "1x1"},
		"two streams":         {[]string{cri + "P n=1", stderr + "P n=2", stderr + "F 2", cri + "F 1"}, "1x22 1x11"},
		"too many parts":      {[]string{cri + "P " + strings.Repeat(full, MaxLine/dockerPart-1), cri + "P " + full + full, cri + "F n=1", cri + "F n=2"}, ErrLongLine.Error() + " 1x2"},
		"Docker's parts":      {[]string{docker("stdout", full), docker("stderr", "n=5\n"), docker("stdout", "2\r\n"), docker("stdout", full+"\n")}, "1x5 1x12 1x1"},
		"Docker's last words": {[]string{docker("stdout", `{"n":1}`), docker("stdout", "\n")}, "1x1"},
		"an application's":    {[]string{`{"log":"done","stream":"stdout","n":1}`, `{"log":{"level":"info"},"n":2}`, `{"log":"a","stream":"video","n":3}`}, "1x1 1x2 1x3"},

		"rsyslog's repeats":    {[]string{syslog + "n=1", syslog + "message repeated 9 times: [ n=1]", syslog + `message repeated 2 times: [{"n":2}]`}, "1x1 9x1 2x2"},
		"syslogd's repeats":    {[]string{syslog + "n=1", "Jan 10 04:19:19 web-1 last message repeated 9 times", syslog + "last message repeated 1 time"}, "1x1 9x1 1x1"},
		"a repeat of nothing":  {[]string{syslog + "last message repeated 9 times"}, errNoOriginal.Error()},
		"a repeat that is cut": {[]string{syslog + "message repeated 9 times: [ " + full[:repeatedBytes-4] + " n=]"}, errCutRepeat.Error()},
		"a quoted repeat":      {[]string{syslog + `n=1 ua="a: message repeated 9 times: [ n=2]"`, "message repeated 9 times: [ n=2 ]"}, "1x1 1x2"},

		"colours":              {[]string{"\x1b[36mINFO\x1b[0m \x1b[2;3mn\x1b[0m\x1b[2m=\x1b[0m1\x1b[K", "\x1b[0m", "n=2\x1b["}, "1x1 1x2"},
		"colours that are cut": {[]string{cri + "P \x1b[3", cri + "F 6mn\x1b[0m=1", docker("stdout", "\x1b[1mn\x1b[m=2\n")}, "1x1 1x2"},
		"colours in syslog":    {[]string{syslog + "#033[36mn#033[0m=1", syslog + "message repeated 2 times: [ #033[36mn#033[0m=1]"}, "1x1 2x1"},
	} {
		if got := decode(c.records...); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
