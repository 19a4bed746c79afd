package launch

import (
	"cmp"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Agent is the flags that most agents need. An empty one is left out, but Bind and HTTP default to free loopback ports.
type Agent struct {
	Name, Region, Network string
	Bind, Advertise, HTTP string
	KeyFile, DataDir      string
	Join                  []string
	Epoch                 time.Duration
}

// Flags returns what follows "peerstat agent". Flags that are appended to them override them, or add to Join.
func (a Agent) Flags() (flags []string) {
	const anyPort = "127.0.0.1:0"
	for _, flag := range [][]string{
		{"--name", a.Name}, {"--region", a.Region}, {"--network", a.Network},
		{"--bind", cmp.Or(a.Bind, anyPort)}, {"--advertise", a.Advertise}, {"--http", cmp.Or(a.HTTP, anyPort)},
		{"--key-file", a.KeyFile}, {"--data-dir", a.DataDir}, {"--join", strings.Join(a.Join, ",")},
	} {
		if flag[1] != "" {
			flags = append(flags, flag...)
		}
	}
	if a.Epoch != 0 {
		flags = append(flags, "--epoch", a.Epoch.String())
	}
	return flags
}

// Command returns a command that runs at the given niceness. Its environment lacks the user's
// own settings for Peerstat, such as a token file or a StatsD port.
func Command(niceness int, line ...string) *exec.Cmd {
	if niceness != 0 {
		line = append([]string{"nice", "-n", strconv.Itoa(niceness)}, line...)
	}
	cmd := exec.Command(line[0], line[1:]...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "PEERSTAT_") })
	return cmd
}

// Banner is what an agent logs once its sockets are open.
type Banner struct {
	Bind, Advertise, HTTP string
	Boot                  uint32
	// At is when the line was read.
	At time.Time
}

// parse takes a line of the log, if it is the banner.
func (b *Banner) parse(line string) bool {
	if !strings.Contains(line, "agent started") {
		return false
	}
	fields := map[string]string{}
	for field := range strings.FieldsSeq(line) { // a quoted name may look like a field, but the real one comes later
		key, value, _ := strings.Cut(field, "=")
		fields[key] = value
	}
	boot, err := strconv.ParseUint(fields["boot"], 10, 32)
	*b = Banner{Bind: fields["bind"], Advertise: fields["advertise"], HTTP: fields["http"], Boot: uint32(boot), At: time.Now()}
	return err == nil
}
