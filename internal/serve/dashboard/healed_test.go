package dashboard_test

import (
	"fmt"
	"net/url"
	"testing"

	"peerstat/api"
)

func TestAHealedWindowHasItsOwnCounts(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, fmt.Sprint("window=1000s&regions=1&at=", firstCanned-3), func(a *api.Answer, q url.Values) {
		if a.Window == nil && a.Epoch == firstCanned-5 {
			a.Status, a.Counted, a.MissingRegions = api.Partial, 7, []api.Region{{Name: "sin", Expected: 3}}
		}
		if q.Has("by") {
			a.Regions = []api.RegionAnswer{{Region: api.Region{Name: "sin", Counted: 3, Expected: 3}, Metrics: a.Metrics}}
		}
	})
	page.sees("#incidents", "Nothing counted from sin")
	page.row("by-region", "sin", "3 / 3")
	page.says("#counted output", "10")
	page.await(`!/nothing is counted|too low|7 of 10/.test(document.body.innerText)`)
	page.sees("#charts-note", "healed")
}

func TestAFinalWindowFollowsADatedWrite(t *testing.T) {
	t.Parallel()
	with := func(sum int64) func(*api.Answer, url.Values) {
		return func(a *api.Answer, q url.Values) {
			if a.Counters["hits"] = hits(10, sum); q.Has("by") {
				a.Regions = []api.RegionAnswer{{Region: api.Region{Name: "fra", Counted: 10, Expected: 10}, Metrics: a.Metrics}}
			}
		}
	}
	page, agent := openCanned(t, fmt.Sprint("window=1000s&regions=1&at=", firstCanned-5), with(1000))
	page.row("by-region", "fra", "10 / 10", "–", "–", "1")
	agent.next(with(3000))
	page.says("#total output", "3")
	page.row("by-region", "fra", "10 / 10", "–", "–", "3")
}

func TestALongRangeSaysWhereItEndsAndHasThePresentsIncidents(t *testing.T) {
	t.Parallel()
	const lastStep = firstCanned/36*36 - 1
	page, _ := openCanned(t, "range=86400", func(a *api.Answer, _ url.Values) {
		if a.Epoch == lastStep {
			a.Status, a.Counted, a.Expected = api.Partial, 0, 0 // It has only dated writes.
		} else if a.Epoch > firstCanned-5 {
			a.Incomplete = 1
		}
	})
	page.incidents("Nodes lost input lasts; Partial answer ended")
	page.sees("#charts-note", "The charts end at")
	page.await(`!document.body.innerText.includes("NaN")`)
}

func TestAnIncidentSinceTheLastStepLeadsToItsOwnEpoch(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, "range=86400", func(a *api.Answer, _ url.Values) {
		if a.Window == nil && a.Epoch > firstCanned-5 {
			a.Status, a.Counted = api.Partial, 7
		}
	})
	page.incidents("Partial answer lasts")
	page.eval(`(document.querySelector("#incidents button").click(), "")`)
	page.sees("#banner", "That answer is partial")
}

func TestAFilterOnRegionsVouchesOnlyForThose(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, "match="+url.QueryEscape(`region="fra"`), nil)
	page.sees("#missing-note", "Every expected node of the chosen regions is counted now.")
}

// The canned agent's epochs are longer than a minute, so this gives the module its times and replies itself.
func TestANewStepIsAskedForUntilItsLastEpochHasCome(t *testing.T) {
	t.Parallel()
	page, _ := openCanned(t, "", nil)
	page.says("#total output", "5")
	page.eval(`(async () => {
		const { Steps } = await import(new URL("steps.js", document.querySelector("script[type=module]").src));
		const real = fetch, seen = [];
		let step, replied;
		window.fetch = (url, options) => (url.searchParams.has("step") ? Promise.resolve(Response.json({ answers: [step] })) : real(url, options));
		const steps = new Steps(() => replied());
		for (const [now, missing_epochs] of [[6000, 1], [6010, 0]]) {
			step = { epoch: 599, epoch_seconds: 10, status: missing_epochs ? "partial" : "converged", window: { epochs: 6, missing_epochs } };
			await new Promise((resume) => ((replied = resume), steps.over(7200, [], now)));
			seen.push(steps.over(7200, [], now).map((a) => a.status));
		}
		window.seen = JSON.stringify(seen);
	})()`)
	page.await(`window.seen === '[[],["converged"]]'`)
}
