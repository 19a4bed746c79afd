package logline

import (
	stdjson "encoding/json"
	"fmt"
	"strings"
	"testing"
)

const (
	stamp  = "[10/Jan/2027:04:19:19 +0000]"
	proxy  = "127.0.0.1:49018 [10/Jan/2027:04:19:19.363] "
	syslog = "Jan 10 04:19:19 web-1 app[71]: "
	cri    = "2027-01-10T04:19:19.000000001Z stdout "
)

// Most of accessLines are as nginx 1.22 and HAProxy 2.6 wrote them. Each want is FIELD:VALUE, with bars between them.
var accessLines = []struct{ line, want string }{
	{`192.0.2.1 - - ` + stamp + ` "GET /f?a=1 HTTP/1.1" 200 5000 "-" "Moz (X11; a) \x22q\x22 {b} [c]" 0.015`,
		`client:192.0.2.1|user:|method:GET|path:/f|protocol:HTTP/1.1|status:200|bytes:5000|referer:|agent:Moz (X11; a) \x22q\x22 {b} [c]|6:GET|7:/f|9:200|10:5000|13:0.015|-3:`},
	{`192.0.2.1 - Jo Example ` + stamp + ` "GET /f HTTP/1.1" 200 5000 "-" "-"`, `user:Jo Example|3:Jo Example|7:/f|9:200|10:5000|status:200`},
	{`192.0.2.1 - a [b] \x22c\x22 status=200 7 ` + stamp + ` "GET /f HTTP/1.1" 401 0`, `9:401|10:0|status:401|agent:`},
	{`192.0.2.1 - status=200 ` + stamp + ` "GET /f HTTP/1.1" 401 0`, `status:401`},
	{`192.0.2.1 - - ` + stamp + ` "GET /my file HTTP/1.1" 400 157 "-" "-"`, `7:/my file|path:/my file|9:400|10:157`},
	{`192.0.2.1 - - ` + stamp + ` "\x16\x03\x01 junk" 400 157 "-" "-"`, `method:|path:|7:|9:400|10:157|status:400`},
	{`192.0.2.1 - - ` + stamp + ` "GET /f" 200 5000 "-" "-"`, `path:/f|protocol:|9:200|10:5000`},
	{`192.0.2.1 - - ` + stamp + ` "" 400 0 "-" "-"`, `9:400|status:400|bytes:0`},
	{`192.0.2.1 - "" ` + stamp + ` "GET /a\" 200 1 \"b\\" 404 - "-" "say \"hi\" twice" 7`, `user:|9:404|bytes:|13:7`},
	{`shop.example:443 ::1 - Jo Example ` + stamp + ` "GET /f HTTP/2.0" 200 5000 "-" "-"`, `1:shop.example:443|client:::1|10:200|bytes:5000`},
	{`192.0.2.1, 10.0.0.1, 10.0.0.2 - - ` + stamp + ` "GET /f HTTP/1.1" 200 5000`, `client:192.0.2.1|9:200`},
	{`192.0.2.1 - - shop 0.015 ` + stamp + ` "GET /f HTTP/1.1" 200 5000`, `5:0.015|11:200|status:200`},
	{`192.0.2.1 - - ` + stamp + ` "GET /f HTTP/1.1" 200 5000 "-" "x path=/no" bytes=5204 path="/a b"`, `bytes:5204|path:/a b|status:200`},
	{`192.0.2.1 - - ` + stamp + ` "GET /f HTTP/1.1" 200 5000 0.015`, `referer:|11:0.015`},
	{`192.0.2.1 - - ` + stamp + ` "shop" "GET /a b HTTP/1.1" 200`, `6:shop|8:/a b|10:200|path:/a b|client:192.0.2.1`},
	{`192.0.2.1 - - ` + stamp + ` "shop.example" 200 512 0.250`, `7:200|9:0.250`},
	{`192.0.2.1 - - ` + stamp + ` "shop.example" 400 512 "-" 0.250`, `7:400|10:0.250`},
	{`192.0.2.1 - - ` + stamp + ` "SSH-2.0-Go" 400 150 "-" "-" 0.001`, `status:400|bytes:150|13:0.001`},
	{`192.0.2.1 - - ` + stamp + ` "MGLNDD_192.0.2.7_80" 400 150`, `status:400|10:150`},
	{`192.0.2.1 - - ` + stamp + ` "/cart" 502 512 0.250`, `7:502|9:0.250`},
	{`192.0.2.1 - - ` + stamp + ` "localhost" 512 0.250 7`, `7:512|8:0.250`},
	{`192.0.2.1 ` + stamp + ` "-" 400 0.015`, `7:400|8:0.015|client:|bytes:`},
	{proxy + `web app/s1 1/2/3/4/+15 200 5204 - - ---- 1/1/0/0/0 0/0 {x|Moz (a) status=1 #22q#22 [c]} {nginx/1.22.1} "GET /f?a=1 HTTP/1.1"`,
		`client:127.0.0.1|frontend:web|backend:app|server:s1|receive_ms:1|queue_ms:2|connect_ms:3|response_ms:4|total_ms:+15|status:200|bytes:5204|termination:----|method:GET|path:/f|14:{nginx/1.22.1}|16:/f|-2:/f`},
	{proxy + `web web/<NOSRV> -1/-1/-1/-1/0 400 0 - - PR-- 1/1/0/0/0 0/0 "<BADREQ>"`, `response_ms:|total_ms:0|status:400|path:|-2:|method:`},
	{proxy + `web app/s1 0/0/0/0/0 404 283 - - ---- 1/1/0/0/0 0/0 "GET /cut-sho`, `status:404|path:/cut-sho|-2:/cut-sho`},
	{proxy + `web~ app/s1 0/0/0/0/0 200 1 - - ---- 1/1/0/0/0 0/0 "GET https://shop.example/f?a=/b HTTP/2.0" 0/-/-/-/0 -/-/-`, `path:/f|protocol:HTTP/2.0`},
	{proxy + `tcp t/s1 1/2/30 5236 -- 3/1/0/0/0 0/0`, `backend:t|connect_ms:2|total_ms:30|bytes:5236|termination:--|status:|path:`},
	{proxy + `web/1: SSL handshake failure`, `status:|client:`},
}

func checkFields(t *testing.T, line, wants string, byName bool) {
	t.Helper()
	for pair := range strings.SplitSeq(wants, "|") {
		field, want, _ := strings.Cut(pair, ":")
		if l, f := pick(t, line, field); !byName || f.word <= 0 {
			if got, err := l.Label(f); got != want || err != nil {
				t.Errorf("field %s of %s: got %q, %v; want %q", field, line, got, err, want)
			}
		}
	}
}

func TestAnAccessLogsFieldsStayInPlaceWhateverAClientSends(t *testing.T) {
	for _, c := range accessLines {
		checkFields(t, c.line, c.want, false)
	}
}

func docker(stream, text string) string {
	quoted, _ := stdjson.Marshal(text)
	return fmt.Sprintf(`{"log":%s,"stream":%q,"attrs":{"tag":"shop"},"time":"2027-01-10T04:19:19.000000001Z"}`, quoted, stream)
}

func TestAnAccessLogsNamesHoldBehindAnyHeader(t *testing.T) {
	for _, c := range accessLines {
		for _, header := range []string{
			syslog, "Feb  6 04:19:19 web-1 nginx: ", "<134>Jan 10 04:19:19 haproxy[7]: ", "2027-01-10T04:19:19+00:00 web-1 nginx: ",
			"<190>1 2027-01-10T04:19:19+00:00 web-1 nginx - - -  ", `<190>1 2027-01-10T04:19:19Z web-1 nginx - - [a b="c"][d] `,
			cri + "F ", cri + "F <134>Jan 10 04:19:19 haproxy[7]: ",
		} {
			checkFields(t, header+c.line, c.want, true)
		}
		checkFields(t, docker("stdout", c.line+"\n"), c.want+"|stream:stdout|attrs.tag:shop", false)
	}
}

func TestQuotesAndBracketsHoldAWordTogether(t *testing.T) {
	for line, want := range map[string]string{
		`"a b c" [d [e] f] {g h} k="i j" 7`:                     "1:a b c|1/2:b|2:[d [e] f]|3:{g h}|4:i j|5:7",
		`[2027-01-05 10:00:00] [INFO ] 7`:                       "2:10:00:00]|4:7",
		`"a"b c" 7`:                                             "2:7",
		`15" screen [open "open 7`:                              "2:screen|5:7",
		`[2027-01-10T04:19:19Z] "- - -" 0 UF`:                   "5:0",
		`2027-01-10 "GET /a b HTTP/1.1" 200 "GET / HTTP/1.1" 7`: "3:/a b|5:200|7:7",
		syslog + `"a b" 7`:                                      "4:web-1|7:7",
		cri + `F "a b" 7`:                                       "2:stdout|5:7|stream:stdout",
	} {
		checkFields(t, line, want, false)
	}
}
