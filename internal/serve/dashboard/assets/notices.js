// The status and the banner: what stands between the reader and a whole, current figure.

import { closeTime, covered, epochsOf, fewOfCounted, hasFigures, isScarce, metric, missingRegions, reporters, split, thinnest, thinnestWords, unreplaced } from "./answer.js";
import { Refusal } from "./api.js";
import { byId, element, fill } from "./dom.js";
import { clock, count, dated, list, several } from "./format.js";
import { since } from "./incidents.js";
import { chosen, faults, view } from "./view.js";

// An agent sits out the epoch of its start, and the next one's answer may take until its deadline.
const STARTING_EPOCHS = 3.5;
// The share of the fleet whose departure is a warning, as for the alert PeerstatFleetShrank.
const GRAVE_SHARE = 0.25;
const MOST_ALERTS = 5;

const notice = (tone, lead, text) => ({ tone, lead, text });

// failed tells the ways in which a request can fail apart.
function failed(error) {
  const bad = (status, lead, text) => ({ status, tone: "absent", notices: [notice("absent", lead, text)] });
  if (!(error instanceof Refusal) || (!error.byAgent && error.status >= 500)) {
    return bad("disconnected", "Disconnected.", "This page cannot reach its agent and keeps trying. Any other agent serves the same page.");
  }
  if (error.status === 401) return bad("refused", "Token refused.", "The agent is up, but does not take this page's token. Reload, and give a read token as the password.");
  if (!error.byAgent) return bad("disconnected", "No agent here.", `Something else replies at this address, with ${error.message}. Check the port, and any tunnel or proxy.`);
  if (error.status === 400) return bad("bad view", "The agent cannot show this view.", error.message.replace(/; in a shell.*/, ""));
  return bad("refused", error.status === 429 ? "The agent is busy." : "The agent refuses this page.", error.message);
}

function withoutFigures(answer, node, past) {
  if (!past && !node.ready && !node.problems?.length && node.uptime_seconds < STARTING_EPOCHS * node.epoch_seconds) {
    const text = `An agent's first answer comes within about ${count(2 * node.epoch_seconds)} s of its start, after its first whole epoch.`;
    return { status: "starting", tone: "info", notices: [notice("info", "Starting.", text)] };
  }
  const text = `There are no ${past ? "figures for that moment" : "current figures"}: ${answer.reason}`;
  return { status: answer.status, tone: "absent", notices: [notice("absent", "Not converged.", text)] };
}

// everMissing asks the live answers only about nodes that a window lacks and does not place, since it may have healed.
function everMissing(a, range) {
  const unplaced = a.counted < a.expected && !a.missing_regions && !a.short_regions;
  return [...new Set((unplaced ? epochsOf(a, range) : [a]).flatMap(missingRegions))].sort();
}

// coverWords says how many nodes some figures cover. Those of a window may be short for another reason.
function coverWords(a, range, subject) {
  const worst = thinnest(a, range);
  const nodes = `${count(covered(worst))} of ${count(worst.expected)} nodes`;
  if (!a.window) return [`${subject} cover ${nodes}, and are right for those alone.`];
  if (covered(worst) < worst.expected) return [`${subject} cover as few as ${nodes}${worst === a ? "" : `, at ${clock(closeTime(worst))}`}, and are right for those alone.`];
  return a.status === "partial" && !a.window.missing_epochs ? ["Some of its epochs were partial."] : [];
}

function missingEpochWords(a) {
  const some = `${count(a.window.missing_epochs)} of the window's ${count(a.window.epochs)} epochs`;
  const isBackfilled = !a.counted && a.window.missing_epochs === a.window.epochs || chosen().some((choice) => metric(a, choice)?.filled_epochs);
  return isBackfilled ? `${some} had no live answer, and have only the writes that are dated to them.` : `${some} are left out: they have no answer, or this agent cannot get it.`;
}

// coverage says whom an answer lacks. The subject names its figures.
function coverage(a, range, subject = "These figures") {
  const missing = a.window ? everMissing(a, range) : missingRegions(a);
  const sentences = coverWords(a, range, subject);
  if (covered(a) < a.counted) sentences.push(`The answer counts ${count(a.counted)}, but labelled metrics were collected from fewer.`);
  if (missing.length && a.window) sentences.push(`In some of the epochs, nothing is counted from ${list(missing)}.`);
  else if (missing.length) {
    const when = since(range, a, (b) => missing.every((name) => b.missing_regions?.some((r) => r.name === name)));
    sentences.push(`Nothing is counted from ${list(missing)}${when && ` ${when}`}.`);
  } else if (since(range, a, (b) => b.status === "partial")) sentences.push(`It has been partial ${since(range, a, (b) => b.status === "partial")}.`);
  if (a.window?.missing_epochs) sentences.push(missingEpochWords(a));
  if (a.unreached_seeds) sentences.push(`The fleet has never reached its seeds ${list(a.unreached_seeds)}.`);
  if (a.doubt) sentences.push(`The fleet may be larger: ${a.doubt}.`);
  if (a.status === "partial") return notice("partial", "Partial answer.", sentences.join(" "));
  return missing.length > 0 && notice("lost", "Regions are missing.", sentences.join(" "));
}

function debts({ window }) {
  if (window?.unsettled) return notice("partial", "Not healed.", `These figures are the agent's live answers alone: ${window.unsettled}.`);
  if (window?.waiting_for) return notice("info", "Still waiting.", waitWords(window.waiting_for));
  return window?.owed > 0 && notice("info", "Still healing.", `${several(window.owed, "epochs")} of single nodes ${window.owed === 1 ? "has" : "have"} yet to come, so the figures may grow.`);
}

// waitWords names the nodes that keep a window from being final, and the command that ends the wait for the first.
function waitWords({ count: awaited, nodes = [] }) {
  if (nodes.length === 0) return `The figures may grow until ${several(awaited, "nodes")} can deliver. This agent has yet to learn which; Missing nodes lists those that are not counted now.`;
  const names = nodes.map(({ name, region }) => (name ? `${name} in ${region}` : `nodes of ${region}`));
  const more = awaited > nodes.length ? ` and ${count(awaited - nodes.length)} more` : "";
  const word = (text) => (/^[\w./:@+-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);
  const command = ` For one that is gone for good, run: peerstat forget --region ${[nodes[0].region, nodes[0].name?.startsWith("-") && "--", nodes[0].name].filter(Boolean).map(word).join(" ")}`;
  return `The figures may grow until ${names.join(", ")}${more} can deliver.${command}`;
}

function corrections({ window: { written_off, amended } = {} }) {
  return [
    written_off > 0 && notice("partial", "Written off.", `The fleet gave up ${several(written_off, "nodes")}, and lacks whatever had not been delivered for this time.`),
    amended > 0 && notice("info", "Amended.", `The figures include ${several(amended, "writes")} that came late.`),
  ];
}

function losses(a) {
  const marked = chosen().filter((choice) => metric(a, choice)?.incomplete);
  const sentences = marked.map((choice) => `${several(metric(a, choice).incomplete, "nodes")} lost some input of ${split(choice).name}.`);
  if (a.incomplete) sentences.push(`${several(a.incomplete, "nodes")} lost input of unknown metrics.`);
  return sentences.length > 0 && notice("partial", "Incomplete.", `${sentences.join(" ")} Totals may be too low or too high.`);
}

function scarcities(a, range) {
  const { vanished } = range.find((b) => b.epoch === a.epoch) ?? {};
  return chosen().filter((choice) => isScarce({ ...a, vanished }, choice)).map((choice) => {
    const m = metric(a, choice);
    const when = a.window ? "in some epochs" : since(range, a, (b) => (m ? isScarce(b, choice) : b.vanished.includes(choice)));
    const { name } = split(choice);
    if (!m) return notice("partial", "Not from any node.", `No counted node has reported ${name} ${(!a.window && when) || "in that time"}. Check its feeders if they should.`);
    const who = fewOfCounted(m, a)
      ? `${count(reporters(m))} of ${count(m.counted ?? a.counted)} counted nodes reported ${name}`
      : `The fleet's size changed in this window, and ${name} may have come from ${thinnestWords(m)}`;
    return notice("partial", "Not from every node.", `${who}${when && ` ${when}`}. Its figures leave out the others, so check their feeders if they should report it.`);
  });
}

// The fleet stops expecting a node that stopped cleanly, so only this shows that a converged answer is of fewer than before.
function departures(a) {
  const gone = unreplaced(a);
  if (!gone) return false;
  const sentences = [`In the last hour, ${several(gone, "nodes")} stopped cleanly and no other took ${gone === 1 ? "its" : "their"} place.`];
  sentences.push(`The fleet now expects ${count(a.expected)}.`);
  if (a.departed_regions) sentences.push(`No node is left in ${list(a.departed_regions)}.`);
  const grave = a.departed_regions || gone > (a.expected + gone) * GRAVE_SHARE;
  return notice(grave ? "partial" : "info", "The fleet has shrunk.", sentences.join(" "));
}

// badge words an answer for the header. It is green only if every region is counted.
function badge(a) {
  if (a.status === "partial") return { status: a.status, tone: "partial" };
  const missing = missingRegions(a).length;
  return missing ? { status: `${a.status}, ${several(missing, "regions")} missing`, tone: "lost" } : { status: a.status, tone: "good" };
}

function withFigures(a, range) {
  const silent = a.feeding === 0 && !a.window && (view.spread || view.counter);
  const notices = [
    coverage(a, range),
    (view.at || !a.window) && departures(a), // a window up to now has those of the present
    debts(a),
    ...corrections(a),
    losses(a),
    ...scarcities(a, range),
    silent && notice("partial", "No readings.", `No counted node has had any ${since(range, a, (b) => b.feeding === 0) || "in this epoch"}. Check the feeders.`),
    a.dropped && notice("partial", "Some metrics are left out.", a.dropped.reason),
    ...(a.warnings ?? []).map((text) => notice("info", "Note:", `${text}.`)),
  ];
  return { ...badge(a), notices };
}

function lookingBack(answer, feed) {
  const [epoch, newest] = [Number(view.at), feed.newestEpoch()];
  const back = "Press Now to return to the present.";
  if (epoch > newest + 1) return notice("partial", `Epoch ${view.at} is still to come.`, `In the address, at takes an epoch's number, such as ${newest}, and not a time. ${back}`);
  const time = clock(closeTime({ epoch, epoch_seconds: feed.node.epoch_seconds }));
  return notice("info", `You are looking at ${time}.`, `${answer ? `That answer is ${answer.status}. ` : ""}${back}`);
}

// besidePresent adds the present to the verdict of a past moment or a window, and gives it the header: looking back must not hide what is wrong now.
function besidePresent(then, answer, feed, range) {
  const present = feed.current();
  const now = hasFigures(present) ? { ...badge(present), notices: [coverage(present, range, "The newest figures"), departures(present)] } : withoutFigures(present, feed.node, false);
  const prefixed = (prefix, notices) => notices.filter(Boolean).map((n) => ({ ...n, lead: `${prefix}: ${n.lead}` }));
  const notices = [
    ...prefixed("Now", now.notices),
    view.at && lookingBack(answer, feed),
    ...prefixed(view.at ? "Then" : "Over the window", then.notices),
  ];
  return { status: `now: ${now.status}`, tone: now.tone, notices };
}

function unfetchedPast({ name, epochs, reason }) {
  const text = `This agent cannot get ${name} for ${several(epochs, "epochs")}, which ${epochs === 1 ? "is" : "are"} shaded grey. The fleet did answer then, and the page will ask again.`;
  return notice("info", "A chart lacks some of its past.", reason ? `${text} The agent says: ${reason}.` : text);
}

function alertNotices({ firing = [], omitted = 0, errors = [] } = {}) {
  const more = Math.max(firing.length - MOST_ALERTS, 0) + omitted;
  const shown = firing.slice(0, MOST_ALERTS).map(({ labels: { alertname, ...labels }, annotations, fired_at }) => {
    const facts = [`Since ${dated(new Date(fired_at))}`, ...Object.entries(labels).map(([name, value]) => `${name}="${value}"`)];
    return notice("absent", `${alertname} is firing.`, `${annotations?.summary ?? ""} ${facts.join(", ")}.`);
  });
  return [
    ...shown,
    more > 0 && notice("absent", `${count(more)} more ${more === 1 ? "is" : "are"} firing.`, 'See "peerstat status".'),
    ...errors.map((text) => notice("partial", "Alerting has an error.", text)),
  ];
}

// showNotices takes the answer in view, or the error that came instead, or neither while it is awaited.
// The held answers may reach further back than the charts' range, as a window may.
export function showNotices({ answer, error }, feed, held, range, errors) {
  let verdict = { status: feed.node ? "loading" : "connecting", tone: "info", notices: [] };
  if (error) verdict = failed(error);
  else if (answer) verdict = hasFigures(answer) ? withFigures(answer, held) : withoutFigures(answer, feed.node, Boolean(view.at));
  const { node, formerLength, connected, reachable, past } = feed;
  const elsewhen = view.at || (view.window && hasFigures(feed.current()));
  if (connected && elsewhen && error?.status !== 400) verdict = besidePresent(verdict, answer, feed, held);
  const notices = [
    ...(reachable ? alertNotices(node.alerts) : []),
    ...verdict.notices,
    faults.length > 0 && notice("partial", "Part of the address is ignored.", faults.join(" ")),
    formerLength && notice("info", "New epoch length.", `The agent's epochs now last ${node.epoch_seconds} s, not ${formerLength} s, so the charts start afresh.`),
    ...(reachable ? (node.problems ?? []) : []).filter((p) => p.message !== answer?.reason).map((p) => notice("partial", "This agent has a problem.", p.message)),
    connected && past.error && notice("partial", "The charts lack their past.", past.error),
    ...(connected ? past.failures(range) : []).map(unfetchedPast),
    connected && errors.steps && notice("partial", "The charts lack some of their past.", errors.steps),
    connected && errors.names && notice("partial", "The metrics cannot be listed.", errors.names.message),
  ].filter(Boolean);
  Object.assign(byId("status"), { textContent: verdict.status, className: verdict.tone });
  byId("banner").hidden = notices.length === 0;
  fill(byId("banner"), notices.map(({ tone, lead, text }) => element("p", { className: `notice ${tone}` }, element("b", {}, lead), " ", text)));
}
