package logline

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

const (
	nginx   = `10.0.0.1 - - [05/Jan/2027:10:00:00 +0000] "GET /cart?rt=9 HTTP/1.1" 503 612 "-" "curl rt=8" rt=0.015 urt="0.400, 0.012 : -"`
	haproxy = `Feb  6 12:14:14 lb haproxy[14389]: 10.0.1.2:33317 [06/Feb/2009:12:14:14.655] http-in static/srv1 0/0/-1/20/+21 200 2750 - - ---- 1/1/1/1/0 0/0 {1wt.eu} {} "GET /index.html HTTP/1.1"`
	logfmt  = `level=info msg="done \"a\" took=1" path=/cart status=200 took=1.5s`
	json    = `{"msg":"ms=1", "tags":[{"ms":2}], "http":{"path":"/é?q=1","status":200.0,"user":null}, "ms":41.5, "rt":"0.015"}`
)

func pick(t *testing.T, text, field string) (*Line, *Field) {
	l, f := new(Line), new(Field)
	if err := f.Set(field); err != nil {
		t.Fatal(err)
	}
	if times, err := new(Decoder).Decode([]byte(text), l); times != 1 {
		t.Fatalf("%s stands for %d lines: %v", text, times, err)
	}
	return l, f
}

func TestNumbers(t *testing.T) {
	for _, c := range []struct{ line, field, want string }{
		{"7", "0", "7"},
		{`"7"`, "0", "7"},
		{"rt=0.015", "0", "0.015"},
		{"a rt=0.015", "-1", "0.015"},
		{`a urt="0.015"`, "-1", "0.015"},
		{"200 512", "-1", "512"},
		{"200 0.012", "-1", "0.012"},
		{"17, 0.012", "-1", "0.012"},
		{"a -", "2", "none"},
		{`200 urt="0.400, 0.012"`, "-1", "0.412"},
		{nginx, "rt", "0.015"},
		{nginx, "urt", "0.412"},
		{nginx, "10", "612"},
		{haproxy, "10/5", "21"},
		{haproxy, "10/-2", "20"},
		{haproxy, "10/3", "none"},
		{logfmt, "took", "1500"},
		{json, "ms", "41.5"},
		{json, ".rt", "0.015"},
		{json, "http.user", "none"},
		{"2027-01-05T10:00:00Z stdout F " + json, "http.status", "200"},
		{"INFO\tGET /users/{id}\t" + json, "ms", "41.5"},
		{"INFO\tGET /search?q=x\t" + json, "ms", "41.5"},
		{"level=info ms=7 " + json, "ms", "7"},
		{`level=info body={"ms":1}`, "ms", "no such key"},
		{`level=info got {"other":1} back`, "ms", "no such key"},
		{"INFO\tGET /search?q=x\t" + json[:len(json)-1], "ms", "not whole JSON"},

		{`rt=9 path=/a"b status=500`, "rt", "9"},
		{`msg="say "hi" to x" rt=9`, "rt", "9"},
		{`params={"q"=>"a"} rt=3 headers={"a"=>"b"}`, "rt", "3"},
		{`a|"GET /"|200 rt=3 b|"curl"|c`, "rt", "3"},
		{`body={"msg":"a rt=1"} rt=9`, "rt", "9"},
		{`1.2.3.4|"GET /s?q=1 HTTP/1.1"|200 rt=3`, "rt", "3"},
		{`Ran "SELECT a FROM t WHERE id=1". rt=3`, "rt", "3"},
		{`params={"q"=>"a b=c"} rt=3`, "rt", "3"},
		{`<req path="/a b?c=1"/> rt=3`, "rt", "3"},
		{`path=/a"b status=500`, "rt", "no such key"},
		{`path=/a"b status=500 rt=9`, "rt", "stray quote"},
		{`path=/a"b rt=9 size=27"`, "rt", "stray quote"},
		{`path=/?q=" rt=9 agent="-"`, "rt", "stray quote"},
		{`"GET /a"b HTTP/1.1" 200 rt=9`, "rt", "stray quote"},
		{`rt=9 path=/a"b msg="not rt=1 at all"`, "rt", "stray quote"},
		{`rt=3 path=/a"b status=200 msg="retry after rt=9 was seen" ref=/a"b`, "rt", "stray quote"},
		{`rt=3 item=15" n=1 msg="retry rt=9 seen" alt=17"`, "rt", "stray quote"},
		{`msg="say "hi" to x" rt=9 size=27"`, "rt", "stray quote"},
		{`rt=3 msg="upstream said "retry rt=9 later" twice"`, "rt", "stray quote"},
		{`msg="GET "/a rt=9 b" failed"`, "rt", "stray quote"},
		{`rt=3 "GET /a"b HTTP/1.1" 200 "probe rt=9 v1"`, "rt", "stray quote"},
		{`rt=3 item=15" "retry rt=9 seen"`, "rt", "stray quote"},
		{`rt=3 item=15" msg="retry rt=9 seen" 17"`, "rt", "stray quote"},
		{`q=<b>"x rt=3 size=27"`, "rt", "stray quote"},
		{`q=a|"x rt=3 size=27"`, "rt", "stray quote"},
		{`q={"x rt=3 size=27"`, "rt", "stray quote"},
		{`rt=3 msg="bad header "="x" rt=9 seen"`, "rt", "stray quote"},
		{`rt=3 msg="rule a=>"|x| rt=9 y=>"z" end"`, "rt", "stray quote"},
		{`rt=3 msg="no 15" screen, retry rt=9 later"`, "rt", "stray quote"},
		{`rt=3 msg=\"retry rt=9 later\"`, "rt", "stray quote"},
		{`rt=3 msg="bad char ": retry rt=9 later"`, "rt", "stray quote"},
		{`rt=3 msg="said "x rt=9 y="z"`, "rt", "stray quote"},
		{`rt=3 msg="GET "/a rt=9 b/" failed"`, "rt", "stray quote"},

		{"200 0.400, 0.012", "-1", "several upstreams"},
		{"200 0.400 : 0.012", "-1", "several upstreams"},
		{"200 0.400 : 0.012", "2", "several upstreams"},
		{"took 25 000", "-1", "in groups"},
		{"took 25 000", "2", "in groups"},
		{"took 25\u00a0500", "-1", "not a finite"},
		{nginx[:60], "bytes", "ends inside its request"},
		{haproxy, "10", "--field 10/-1"},
		{haproxy, "10/6", "too few parts"},
		{haproxy, "99", "too few words"},
		{json, "0", "--field"},
		{json, "-1", "--field a key"},
		{json, "tags.ms", "no such key"},
		{json[:40], "ms", "not whole JSON"},
		{json + json, "ms", "more follows"},
	} {
		l, f := pick(t, c.line, c.field)
		v, found, err := l.Number(f, time.Millisecond)
		got := fmt.Sprint(math.Round(v*1e6) / 1e6)
		if !found {
			got = "none"
		}
		if err == nil && got != c.want || err != nil && (len(c.want) < 6 || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("field %s of %s: got %s, %v; want %s", c.field, c.line, got, err, c.want)
		}
	}
	l, f := pick(t, logfmt, "took")
	if _, _, err := l.Number(f, 0); err == nil || !strings.Contains(err.Error(), "--unit") {
		t.Errorf("a duration with no unit to record it in: %v", err)
	}
}

func TestLabels(t *testing.T) {
	for _, c := range []struct{ line, field, want string }{
		{nginx, "6", "GET"}, {nginx, "7", "/cart"}, {nginx, "9", "503"}, {nginx, "11", ""},
		{haproxy, "9/1", "static"}, {haproxy, "11", "200"}, {haproxy, "-2", "/index.html"},
		{logfmt, "path", "/cart"}, {logfmt, "msg", `done "a" took=1`}, {logfmt, "absent", ""},
		{json, "http.path", "/é"}, {json, "http.status", "200"},
	} {
		l, f := pick(t, c.line, c.field)
		if got, err := l.Label(f); got != c.want || err != nil {
			t.Errorf("field %s of %s: got %q, %v; want %q", c.field, c.line, got, err, c.want)
		}
	}
}

func FuzzLine(f *testing.F) {
	for line, field := range map[string]string{nginx: "urt", haproxy: "10/-1", logfmt: "-1", json: "http.status", "0.400 : 0.012 25 000": "3"} {
		f.Add(line, field)
	}
	for _, c := range accessLines {
		f.Add(c.line, "path")
		f.Add(syslog+"message repeated 9 times: [ "+c.line+"]", "client")
		f.Add(cri+"F \x1b[1m"+c.line, "-2")
	}
	f.Fuzz(func(t *testing.T, text, place string) {
		var l Line
		var field Field
		if times, _ := new(Decoder).Decode([]byte(text), &l); times == 0 || field.Set(place) != nil {
			return
		}
		label, _ := l.Label(&field)
		v, found, err := l.Number(&field, time.Second)
		if again, _ := l.Label(&field); again != label || found && (err != nil || math.IsNaN(v)) {
			t.Errorf("%q and then %q; %v, %v, %v", label, again, v, found, err)
		}
	})
}
