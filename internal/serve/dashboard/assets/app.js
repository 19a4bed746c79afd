// The page: it asks for what the view needs, and draws what has come.

import { KINDS, closeTime, hasFigures, lastingFigures, markVanished, metric } from "./answer.js";
import { Asked, get } from "./api.js";
import { showCharts } from "./charts.js";
import { Controls } from "./controls.js";
import { byId, holdLayout, say } from "./dom.js";
import { Feed, age } from "./feed.js";
import { showTiles } from "./figures.js";
import { clock } from "./format.js";
import { showGroups } from "./groups.js";
import { everyEpoch, showIncidents } from "./incidents.js";
import { Limits } from "./limits.js";
import { Missing } from "./missing.js";
import { Names } from "./names.js";
import { Nodes } from "./nodes.js";
import { showNotices } from "./notices.js";
import { Breakdown, showRegions } from "./regions.js";
import { FittedSteps, Lead } from "./steps.js";
import { Tail } from "./tail.js";
import { change, chosen, follow, moment, query, view } from "./view.js";

// A window up to now is asked for once the present has come, so it may be an epoch older than the present may.
const STALE_WINDOW_EPOCHS = 3;
// A dated write adds even to a final window, so one that is in view is asked for this often.
const RENEW_SECONDS = 60;

const feed = new Feed(draw);
const steps = new FittedSteps(draw);
const lead = new Lead(draw);
const names = new Names(draw);
const breakdown = new Breakdown(draw);
const tail = new Tail(draw, names);
const missing = new Missing(draw);
const nodes = new Nodes(draw);
const limits = new Limits();
const newestEpoch = () => feed.newestEpoch();
const controls = new Controls(names, newestEpoch);
// The stream has single epochs, for the charts. A past moment or a window is asked for beside it.
const other = new Asked(draw);
let drawn; // what was fresh when the page was last drawn

// inView returns the answer for the tiles and tables, or the error that came instead, or neither while it is awaited.
function inView() {
  const params = [...query(), ...moment(view.at, feed.node?.epoch_seconds, newestEpoch()), ["region_counts", true]];
  const current = feed.current();
  const wanted = feed.connected && Boolean(view.at || view.window);
  const settled = view.at && other.reply && lastingFigures(other.reply);
  const rests = settled && (!view.window || document.hidden || (newestEpoch() - other.reply.askedIn) * other.reply.epoch_seconds < RENEW_SECONDS);
  const fetchAnswer = async (signal) => ({ askedIn: newestEpoch(), ...(await get("v1/answer", params, signal)), receivedAt: Date.now() });
  other.ask(wanted ? JSON.stringify(params) : null, rests ? undefined : `${newestEpoch()} ${current.fingerprint}`, fetchAnswer);
  if (!feed.connected) return feed.connected === null ? {} : { error: feed.failure };
  if (!wanted || (!view.at && !hasFigures(current))) return { answer: current };
  if (!view.at && other.reply && age(other.reply) > STALE_WINDOW_EPOCHS * other.reply.epoch_seconds) {
    return { answer: { status: "not converged", reason: "the agent has not yet given a recent window" } };
  }
  return { answer: other.reply, error: other.error };
}

const freshness = ({ answer }) => `${feed.current().status} ${answer?.status}`;

// secondsWanted is how far back the page needs each epoch's answer: for the charts, and to say what a window lacks.
function secondsWanted() {
  const { window, epoch_seconds } = other.reply ?? {};
  return Math.max(Number(view.range), window ? (newestEpoch() - window.first_epoch) * epoch_seconds : 0);
}

const secondsInView = () => Math.max(Number(view.range), Math.round((other.reply?.window?.epochs ?? 0) * feed.node.epoch_seconds));

// chooseFirst gives each picker that has no metric the first on offer, and reports whether the view changed.
function chooseFirst() {
  const first = Object.entries(KINDS).filter(([id]) => !view[id]).map(([id, kinds]) => [id, names.first(kinds)]);
  const found = first.filter(([, choice]) => choice);
  if (found.length) change(Object.fromEntries(found), { replace: true });
  return found.length > 0;
}

function draw() {
  if (chooseFirst()) return;
  feed.follow(query(), chosen(), secondsWanted());
  const present = feed.connected && hasFigures(feed.current()) ? feed.current() : undefined;
  const held = markVanished(feed.answers(), chosen());
  const lastFed = held.findLast((a) => a.feeding > 0)?.epoch;
  if (feed.connected) names.keepUp(newestEpoch(), lastFed, !(view.spread && view.counter), secondsInView());
  const seen = inView();
  const answer = seen.answer && hasFigures(seen.answer) ? seen.answer : undefined;
  drawn = freshness(seen);
  const healed = steps.over(Number(view.range), query(), feed.connected && (newestEpoch() + 1) * feed.node.epoch_seconds);
  const range = healed ? markVanished(healed, chosen()) : everyEpoch(held, Number(view.range), feed.past);

  const awaited = !seen.answer && !seen.error;
  const lacksGroups = view.by && !chosen().some((choice) => metric(answer, choice));
  holdLayout(awaited || lacksGroups || (feed.connected && feed.past.loading));
  say(byId("node"), feed.node ? `seen from ${feed.node.name} in ${feed.node.region}` : "");
  byId("start").hidden = !(names.version > 0 && names.empty && present?.feeding === 0);
  showNotices(seen, feed, held, range, { names: names.error, steps: steps.error });
  controls.show(range);
  showTiles(answer, held, names.listedAt);
  showCharts(range, answer);
  showGroups(answer);
  showRegions(answer, present, range);
  breakdown.show(answer, present, held, newestEpoch());
  tail.show(answer, held, newestEpoch());
  missing.show(present);
  nodes.show(present);
  limits.show(feed.reachable && feed.node);
  const lately = healed ? everyEpoch(held, Number(view.range), feed.past) : range;
  showIncidents(healed && lead.before(range, lately, query()), lately, healed ? steps.loading : feed.past.loading);
  showAge(answer);
}

function showAge(answer) {
  const opening = answer?.window && clock(answer.window.first_epoch * answer.epoch_seconds);
  const what = opening ? `from ${opening} to` : `epoch ${answer?.epoch} closed`;
  say(byId("epoch"), answer ? `${what} ${clock(closeTime(answer))}, ${Math.round(age(answer))} s ago` : "");
  byId("epoch").classList.toggle("past", Boolean(view.at && answer));
}

say(byId("start-command"), `curl ${location.origin}${location.pathname}v1/readings -d '{"gauges": {"latency_ms": 41.7}, "counters": {"requests": 12}}'`);
follow(draw);
draw();
matchMedia("(prefers-color-scheme: dark)").onchange = draw;
document.onvisibilitychange = draw;
// Between answers the present ages, and goes stale.
setInterval(() => {
  const { answer } = inView();
  if (freshness({ answer }) !== drawn) draw();
  else showAge(answer && hasFigures(answer) ? answer : undefined);
}, 500);
