package alert

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"peerstat/internal/serve/alert/state"
)

const (
	postLimit = 10 * time.Second
	// turn is how many epochs a sender leaves to the one before it. Word of a delivery takes one or two.
	turn = 3
	// lease is how long Alertmanager keeps an alert firing that nobody repeats, and leaseEpochs the least that is.
	lease       = 10 * time.Minute
	leaseEpochs = 12
	// hookLease is that of a webhook's alert. It outlasts the hour between repeats, and the hour for which an alert may be in doubt.
	hookLease = 3 * time.Hour
)

// protocol is one way to tell of alerts.
type protocol struct {
	flag, path string
	// repeat is how often a firing alert is sent again.
	repeat time.Duration
	// groupBy is the label whose values get requests of their own, if any.
	groupBy string
	body    func(calendar, []*state.Alert) any
}

var (
	alertmanager = &protocol{flag: "--alertmanager", path: "/api/v2/alerts", repeat: time.Minute, body: alertmanagerBody}
	webhook      = &protocol{flag: "--alert-webhook", repeat: time.Hour, groupBy: model.AlertNameLabel, body: webhookBody}
)

type receiver struct {
	*protocol
	url *url.URL
	id  uint32
}

// request is a body, and the alerts that it tells of.
type request struct {
	body   []byte
	alerts []*state.Alert
	// said has, by their labels, whether it says that each fires.
	said map[uint64]bool
}

// firingIn returns, by their labels, which of a state's alerts fire. Receivers know an alert by its labels alone.
func firingIn(s *state.State) map[uint64]bool {
	firing := map[uint64]bool{}
	for key, a := range s.Open {
		firing[key.Labels] = firing[key.Labels] || a.Firing()
	}
	return firing
}

// nextRequest returns one of those that the sender in that place owes the receiver, or nil. It has all of its group's firing alerts.
// The alerts with outdated labels are owed at once, whoever else has told of them.
func (r receiver) nextRequest(c calendar, s *state.State, place int, outdated map[uint64]bool) *request {
	groups, owed, firing := map[string][]*state.Alert{}, map[string]bool{}, firingIn(s)
	for _, a := range s.All() {
		from, labels := a.Due, a.Key().Labels
		switch told := a.Told[r.id]; {
		case a.Fired == 0 || a.Quiet && !a.Renewed || a.Resolved != 0 && (told >= a.Due && !outdated[labels] || firing[labels]):
			continue
		case told >= a.Due:
			from = told + c.epochs(r.repeat)
		}
		group := a.Labels[r.groupBy]
		groups[group] = append(groups[group], a)
		if outdated[labels] || s.Epoch >= max(from, a.Heard)+int64(place)*turn {
			owed[group] = true
		}
	}
	for group := range owed { // in no fixed order, so that a request that always fails holds up no other
		next := &request{alerts: groups[group], said: map[uint64]bool{}}
		slices.SortFunc(next.alerts, func(a, b *state.Alert) int { return cmp.Compare(a.Key().Labels, b.Key().Labels) })
		for _, a := range next.alerts {
			next.said[a.Key().Labels] = a.Firing()
		}
		next.body, _ = json.Marshal(r.body(c, next.alerts)) // Text and times cannot fail.
		return next
	}
	return nil
}

// client follows no redirect, since most turn a POST into a GET that seems to succeed.
var client = &http.Client{Timeout: postLimit, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// post's error names only the host, since the rest of a URL is often a secret. So is a reply that repeats it.
func (r receiver) post(ctx context.Context, body []byte) error {
	req, _ := http.NewRequestWithContext(ctx, http.MethodPost, r.url.String(), bytes.NewReader(body)) // Load has checked the URL.
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("User-Agent", "peerstat")
	if r.protocol == webhook { // The body stays Alertmanager's, and some receivers take any endsAt there for a resolution.
		req.Header.Set("Expires", time.Now().Add(hookLease).UTC().Format(http.TimeFormat))
	}
	reply, err := client.Do(req)
	if err != nil {
		return fmt.Errorf("%s %s: %w", r.flag, r.url.Host, errors.Unwrap(err))
	}
	defer reply.Body.Close()
	_, _ = io.CopyN(io.Discard, reply.Body, 4096) // so that the connection is kept
	if reply.StatusCode/100 != 2 {
		return fmt.Errorf("%s %s: it replies %d %s", r.flag, r.url.Host, reply.StatusCode, http.StatusText(reply.StatusCode))
	}
	return nil
}

// postedAlert is an alert in Alertmanager's API.
type postedAlert struct {
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	StartsAt    time.Time         `json:"startsAt"`
	EndsAt      time.Time         `json:"endsAt"`
}

func posted(c calendar, a *state.Alert) postedAlert {
	p := postedAlert{Labels: a.Labels, Annotations: map[string]string{}, StartsAt: c.close(a.Fired)}
	maps.Copy(p.Annotations, a.Annotations)
	if a.Resolved != 0 {
		p.EndsAt = c.close(a.Resolved)
	}
	return p
}

func alertmanagerBody(c calendar, alerts []*state.Alert) any {
	body := make([]postedAlert, len(alerts))
	for i, a := range alerts {
		if body[i] = posted(c, a); a.Firing() {
			body[i].EndsAt = time.Now().Add(max(lease, leaseEpochs*c.Length)).UTC()
		}
	}
	return body
}

// hookedAlert and hookMessage are version 4 of what Alertmanager posts to a webhook.
type hookedAlert struct {
	Status model.AlertStatus `json:"status"`
	postedAlert
	GeneratorURL string `json:"generatorURL"`
	Fingerprint  string `json:"fingerprint"`
}

type hookMessage struct {
	Version           string            `json:"version"`
	GroupKey          string            `json:"groupKey"`
	TruncatedAlerts   int               `json:"truncatedAlerts"`
	Status            model.AlertStatus `json:"status"`
	Receiver          string            `json:"receiver"`
	GroupLabels       map[string]string `json:"groupLabels"`
	CommonLabels      map[string]string `json:"commonLabels"`
	CommonAnnotations map[string]string `json:"commonAnnotations"`
	ExternalURL       string            `json:"externalURL"`
	Alerts            []hookedAlert     `json:"alerts"`
}

func webhookBody(c calendar, alerts []*state.Alert) any {
	first := posted(c, alerts[0])
	name := first.Labels[model.AlertNameLabel]
	m := hookMessage{
		Version: "4", GroupKey: fmt.Sprintf("{}:{%s=%q}", model.AlertNameLabel, name), Status: model.AlertResolved, Receiver: "peerstat",
		GroupLabels: map[string]string{model.AlertNameLabel: name}, CommonLabels: maps.Clone(first.Labels), CommonAnnotations: first.Annotations,
	}
	for _, a := range alerts {
		h := hookedAlert{Status: model.AlertResolved, postedAlert: posted(c, a), Fingerprint: model.Fingerprint(a.Key().Labels).String()}
		if a.Firing() {
			h.Status, m.Status = model.AlertFiring, model.AlertFiring
		}
		m.Alerts = append(m.Alerts, h)
		maps.DeleteFunc(m.CommonLabels, func(name, value string) bool { return a.Labels[name] != value })
		maps.DeleteFunc(m.CommonAnnotations, func(name, value string) bool { return a.Annotations[name] != value })
	}
	return m
}
