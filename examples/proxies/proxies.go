// Package proxies has configurations by which nginx and HAProxy hold requests to an agent's limits. The tests and the lab run these very files.
package proxies

import (
	"embed"
	"os"
	"path/filepath"
	"strings"

	"peerstat/api"
)

//go:embed nginx.conf haproxy.cfg peerstat.lua
var files embed.FS

// Programs are the proxies that there are files for.
var Programs = []string{"nginx", "haproxy"}

// Addresses replace those in the files.
type Addresses struct{ Listen, Agent, Backend string }

// Install writes the files into a folder, and returns the command that runs a program in the foreground, with nothing outside that folder.
// Pairs of old and new text change the files further.
func Install(program, dir string, at Addresses, changes ...string) (command []string, err error) {
	private := "http {\n    access_log off;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		private += "    " + kind + "_temp_path " + dir + ";\n"
	}
	edits := strings.NewReplacer("127.0.0.1:8080", at.Listen, api.DefaultAddress, at.Agent, "127.0.0.1:9000", at.Backend, "/etc/haproxy", dir, "http {\n", private)
	for _, name := range []string{"nginx.conf", "haproxy.cfg", "peerstat.lua"} {
		text, _ := files.ReadFile(name) // It is embedded.
		if err := os.WriteFile(filepath.Join(dir, name), []byte(strings.NewReplacer(changes...).Replace(edits.Replace(string(text)))), 0o600); err != nil {
			return nil, err
		}
	}
	if program == "nginx" {
		return []string{program, "-p", dir, "-e", "stderr", "-c", "nginx.conf", "-g", "daemon off; master_process off; pid nginx.pid;"}, nil
	}
	return []string{program, "-db", "-n", "1000", "-f", filepath.Join(dir, "haproxy.cfg")}, nil
}
