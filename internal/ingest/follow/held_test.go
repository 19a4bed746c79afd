package follow

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAWriterMayStayWithARotationThatNoFollowerSawAsTheLog(t *testing.T) {
	for _, lines := range []int{0, 5} {
		t.Run(fmt.Sprint(lines), func(t *testing.T) {
			l := newLog(t)
			var want string
			l.restart(0, func() {
				for range 2 {
					want += l.add(l.path, l.numbered(lines))
					time.Sleep(fileClock)
					l.rotate("create")
				}
				if lines == 0 { // The older rotation is then the last to have changed.
					time.Sleep(fileClock)
					want = l.add(l.path+".2", l.numbered(1))
				}
			})
			l.expect("resumed", want, false)
			l.expect("running", l.add(l.path+".1", l.numbered(3)), false)
			l.restart(0, func() { want = l.add(l.path+".1", l.numbered(3)) + l.add(l.path, l.numbered(1)) })
			l.expect("resumed again", want, false)
		})
	}
}

func TestALogIsNotKnownByItsHeaderAlone(t *testing.T) {
	const header = "#Fields: n\n"
	for _, directives := range []string{"create\ncompress", "copytruncate", "copytruncate\ncompress"} {
		t.Run(strings.ReplaceAll(directives, "\n", " "), func(t *testing.T) {
			l := newLog(t)
			l.rotate(directives)
			l.add(l.path, header)
			l.reopen()
			before := inode(l.current().info)
			var want string
			l.restart(0, func() {
				want = l.add(l.path, l.numbered(1000))
				l.rotate(directives)
				want += l.add(l.path, header+l.numbered(5))
			})
			l.expect("resumed", want, inode(l.current().info) == before)
		})
	}
}
