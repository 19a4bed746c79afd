package logline

import (
	"errors"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// A writer makes up lines whose own rt, if they have one, is 3. Their users' texts may say rt=9.
type writer struct{ *rand.Rand }

func (w writer) oneOf(texts ...string) string { return texts[w.IntN(len(texts))] }

func (w writer) text(more ...string) (text string) {
	pieces := append(strings.Fields(`" " " " " a b 15 é x= = => | : , . / < > { } [ ] ( ) ' \`), more...)
	for range w.IntN(8) {
		text += w.oneOf(pieces...)
	}
	return text
}

func (w writer) message() string { return w.text(" ", " ", " ", " rt=9 ", " rt=9 ", " rt=9 ") }

// line joins some words, and says what its rt is.
func (w writer) line(word func() string) (line, want string) {
	words := []string{"level=info"}
	for range 1 + w.IntN(4) {
		words = append(words, word())
	}
	if w.IntN(4) == 0 {
		return strings.Join(words, " "), "absent"
	}
	return strings.Join(slices.Insert(words, w.IntN(len(words)+1), "rt=3"), " "), "3"
}

// escaped is a word of a writer that escapes its users' quotes.
func (w writer) escaped() string {
	form, text := w.oneOf(`@`, `k=@`, `k=@,`, `[id k=@]`, `k={"q":@}`, `k={"q"=>@, "n"=>"2"}`, `k=[@ "b"]`, `(@)`), w.message()
	switch w.IntN(4) {
	case 0: // Here quoted text cannot be told from a stray quote's work, so it names no wanted key.
		form, text = w.oneOf(`a|@|200`, `k=a:@`, `Ran @.`, `<a k=@/>`, `k=@,j="b"`), w.text(" ")
	case 1:
		return w.oneOf(`etag=W/"5e"`, `"users"."id"`, `k='"a"'`, `k="say ""hi"" twice"`, `k={\"a\":1}`, `path=/a\"b`, "200")
	}
	return strings.Replace(form, "@", strconv.Quote(text), 1)
}

// raw is a word of a writer that does not.
func (w writer) raw() string {
	return w.oneOf(`k="`+w.message()+`"`, `"`+w.message()+`"`, "k="+w.text(), "/"+w.text(), `ua="curl 8"`, `size=27"`)
}

func readRT(t *testing.T, line string) string {
	l, f := pick(t, line, "rt")
	v, _, err := l.Number(f, 0)
	switch {
	case errors.Is(err, ErrNoKey):
		return "absent"
	case err != nil:
		return "flagged"
	}
	return strconv.Itoa(int(v))
}

func TestEveryLineOfAWriterThatEscapesIsRead(t *testing.T) {
	w := writer{rand.New(rand.NewPCG(1, 1))}
	for range 50_000 {
		line, want := w.line(w.escaped)
		if got := readRT(t, line); got != want {
			t.Fatalf("%s gives %s, want %s", line, got, want)
		}
	}
}

// soundLine matches all that a writer that escapes might send, with ! for the start of a wanted key.
// Its quotes pair up and touch no letter outside, and a ! is quoted only in a whole value or in brackets.
var soundLine = regexp.MustCompile(strings.NewReplacer(
	"TEXT", `"(?:[^"\\]|\\.)*"`,
	"TAME", `"(?:[^"\\!]|\\.)*"`,
	"BARE", `(?:[^ "\\]|\\[^ ]?)`,
	"MARK", `(?:[^ "\pL\pN]|\\")`,
).Replace(`^(?:(?:` + strings.Join([]string{
	`BARE*`,
	`(?:[^ "=]+=)?TEXT[,;:)\]}]*`,
	`(?:BARE*MARK)?TAME(?:(?:MARK(?:BARE*MARK)?)?TAME)*(?:MARKBARE*)?`,
	`(?:[^ "=]+=)?[(\[{](?:BARE*MARK)?TEXT(?:(?:MARK(?:BARE*MARK)?)?TEXT)*(?:MARKBARE*)?`,
}, "|") + `) )*$`))

func TestALineWithUnescapedQuotesIsRightOrFlaggedUnlessItLooksSound(t *testing.T) {
	w := writer{rand.New(rand.NewPCG(2, 2))}
	for range 100_000 {
		line, want := w.line(w.raw)
		if got := readRT(t, line); got != want && got != "flagged" && !soundLine.MatchString(strings.ReplaceAll(line, " rt=", " !")+" ") {
			t.Fatalf("%s gives %s, want %s or a flag", line, got, want)
		}
	}
}
