package cli

// This file takes the agent's settings from its file, at the start and at SIGHUP.

import (
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"peerstat/internal/agent"
	"peerstat/internal/cli/config"
	"peerstat/internal/ingest/logfeed"
	"peerstat/internal/serve/alert"
	"peerstat/internal/serve/httpapi"
)

// reloadable are the flags whose changes in the file a running agent takes. It takes those of follow and limits too.
var reloadable = []string{"log-level", "token-file", "read-token-file", "write-token-file", "rules", "alertmanager", "alert-webhook"}

// configured is what the file gave to an agent's flags.
type configured struct {
	path   string
	file   config.File
	values config.Values
	// overruled has the flags of the command line and the environment. skipped are those of them that the file has too.
	overruled map[string]bool
	skipped   []string
}

// load sets from the file, if there is one, the flags that have no value yet.
func (c *configured) load(flags *pflag.FlagSet) (err error) {
	if c.path == "" {
		return nil
	}
	if c.overruled == nil {
		c.overruled = map[string]bool{}
		flags.Visit(func(f *pflag.Flag) { c.overruled[f.Name] = true })
	}
	readListsByLine(flags) // A reload declares them anew, with no command.
	if c.file, err = config.Read(c.path); err == nil {
		c.values, c.skipped, err = c.file.Apply(flags, c.overruled)
	}
	return err
}

func (c *configured) logSkipped(log *slog.Logger) {
	if len(c.skipped) > 0 {
		log.Warn("flags or variables overrule these settings of the file", "config", c.path, "settings", strings.Join(c.skipped, ","))
	}
}

// reloader is the parts of a running agent that SIGHUP changes.
type reloader struct {
	started *agentOptions
	node    *agent.Agent
	server  *httpapi.Server
	logs    *logfeed.Group
	alerts  *alert.Service
	log     *slog.Logger
}

// reload reads the configuration, the keys, the tokens and the rules again. The status shows which failed, and one that does holds up no other.
func (r reloader) reload() {
	r.node.ReloadKeys()
	if r.started.config.path != "" {
		if err := r.reconfigure(); err != nil {
			r.node.Report("config_reload_failed", fmt.Sprintf("the old settings stay in force: %v. Mend the file and send SIGHUP again", err))
		} else {
			r.node.Resolve("config_reload_failed")
		}
	}
	_ = r.server.Reload() // the status shows it
	if rules, err := alert.Load(r.started.alerts); err != nil {
		r.node.Report("rules_reload_failed", fmt.Sprintf("the old rules stay in force: %v. Mend the file and send SIGHUP again", err))
	} else {
		r.node.Resolve("rules_reload_failed")
		rules.Warn(r.log)
		r.alerts.Use(rules)
	}
}

// reconfigure takes all of the file's reloadable settings, or with an error none.
func (r reloader) reconfigure() error {
	var next agentOptions
	flags, was := pflag.NewFlagSet("", pflag.ContinueOnError), r.started.config
	next.declare(flags)
	next.config = was
	if err := next.config.load(flags); err != nil {
		return err
	}
	for _, name := range reloadable {
		if was.overruled[name] {
			copyValue(flags.Lookup(name).Value, r.started.flags.Lookup(name).Value)
		}
	}
	if err := r.adopt(&next); err != nil {
		return next.config.file.Locate(err, was.overruled)
	}
	r.log.Info("configuration reloaded", "config", was.path)
	next.config.logSkipped(r.log)

	var waiting []string
	flags.VisitAll(func(f *pflag.Flag) {
		before, wasSet := was.values[f.Name]
		after, isSet := next.config.values[f.Name]
		if (wasSet != isSet || !slices.Equal(before, after)) && !slices.Contains(reloadable, f.Name) {
			waiting = append(waiting, f.Name)
		}
	})
	if len(waiting) == 0 {
		r.node.Resolve("config_needs_restart")
	} else {
		r.node.Report("config_needs_restart", fmt.Sprintf("these settings have changed in %s, and take effect only when the agent restarts: %s", was.path, strings.Join(waiting, ", ")))
	}
	return nil
}

func (r reloader) adopt(next *agentOptions) error {
	level, err := next.log.parseLevel()
	if err != nil {
		return err
	}
	if !reflect.DeepEqual(next.alerts, r.started.alerts) {
		if _, err := alert.Load(next.alerts); err != nil {
			return err
		}
	}
	if err := r.server.UseTokenFiles(next.http); err != nil {
		return err
	}
	r.started.alerts = next.alerts
	r.started.log.least.Set(level)
	r.node.UseLimits(next.config.file.Limits)
	return r.logs.Set(next.config.file.Follow) // Reading the file has checked these.
}

// copyValue cannot fail, since the same flag has taken the value before.
func copyValue(to, from pflag.Value) {
	if list, isList := from.(pflag.SliceValue); isList {
		_ = to.(pflag.SliceValue).Replace(list.GetSlice())
	} else {
		_ = to.Set(from.String())
	}
}
