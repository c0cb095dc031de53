// The lists of open findings and of incidents.

import {createElement, renderNote, renderPanel, renderTable} from './dom.js';
import {formatCount, formatDate, formatDollars, formatDuration, formatNumber, formatTime} from './format.js';
import {buildHash, renderLink} from './route.js';

/** @import {Cluster, Effects, Finding, Incident, Member} from './types.js' */

/** An incident's link shows this long after its start, when its effects are visible. */
const INCIDENT_LINK_DELAY_MS = 5000;

/** @param {Cluster} cluster @param {Member} member */
function renderMemberName(cluster, {name, region}) {
  if (region === undefined) {
    return name;
  }
  if (cluster.pops.some((pop) => pop.name === name)) {
    return renderLink('pop', name);
  }
  return name === region ? renderLink('region', name) : renderLink('isp', name);
}

/** @param {Cluster} cluster @param {Member} member */
const buildMemberRow = (cluster, member) =>
  [renderMemberName(cluster, member), formatTime(member.since), member.resolved_at ? formatTime(member.resolved_at) : 'open'];

/** @param {string} summary @param {Element} table */
const renderDisclosure = (summary, table) => createElement('details', {}, createElement('summary', {}, summary), table);

/** @param {Cluster} cluster @param {string} since @param {string | undefined} unconfirmedSince */
const describeOpenDuration = (cluster, since, unconfirmedSince) =>
  `open for ${formatDuration(Date.parse(cluster.time) - Date.parse(since))}${unconfirmedSince ? `; no data since ${formatTime(unconfirmedSince)}` : ''}`;

/** @param {Cluster} cluster @param {Finding} finding */
function renderFinding(cluster, {kind, subject, text, severity, since, unconfirmed_since: unconfirmedSince, members = []}) {
  const isPop = cluster.pops.some((pop) => pop.name === subject) && text.startsWith(subject);
  return createElement('li', {class: severity, 'data-key': `${kind}/${subject}`}, isPop && renderLink('pop', subject), text.slice(isPop ? subject.length : 0),
    renderNote(`${severity}, since ${formatTime(since)}, ${describeOpenDuration(cluster, since, unconfirmedSince)}`),
    members.length > 1 && renderDisclosure(`All ${members.length}`,
      renderTable(['Name', 'From', 'Until'], members.map((member) => buildMemberRow(cluster, member)), '')));
}

/** @param {Cluster} cluster */
export function renderFindings(cluster) {
  const items = cluster.findings.filter((finding) => !finding.resolved_at).map((finding) => renderFinding(cluster, finding));
  return renderPanel('findings', 'Findings now', items.length ? createElement('ul', {}, ...items) : renderNote('Nothing needs attention.'));
}

/** @param {number} change */
const formatSign = (change) => change < 0 ? '−' : '+';

/** @param {Effects} effects */
function describeBitrateChange({bitrate, bitrate_lost_kbps: lostKbps}) {
  if (lostKbps === undefined) {
    return 'unknown';
  }
  const change = `${formatSign(-lostKbps)}${formatNumber(Math.abs(lostKbps))} kbit/s`;
  if (!bitrate) {
    return `${change} (sample size unknown)`;
  }
  const viewers = formatCount(bitrate.viewer_count, 'viewer');
  return Math.abs(lostKbps) <= bitrate.variation_kbps ? `within its usual variation of ${formatNumber(bitrate.variation_kbps)} kbit/s (${viewers})` :
    `${change} (${viewers}, against the ${formatDuration(1000 * bitrate.baseline_seconds)} before)`;
}

/** @param {Incident['impact']} impact */
function describeImpact(impact) {
  const missing = impact?.missing_count ? `, and up to about ${formatNumber(impact.missing_count)} that reached no edge` : '';
  const affected = impact?.affected_count === undefined ? '' :
    `${impact.is_lower_bound ? 'At least ' : ''}${formatCount(impact.affected_count, 'viewer')} affected${missing}. `;
  const effects = impact?.effects;
  if (!effects) {
    return `${affected}Effects unknown.`;
  }
  const {extra_dollars: extraDollars} = effects;
  const changes = `bitrate ${describeBitrateChange(effects)}, ` +
    `spend ${extraDollars === undefined ? 'unknown' : formatSign(extraDollars) + formatDollars(Math.abs(extraDollars))}`;
  return `${affected}Meanwhile, from any cause: ${formatCount(effects.moved_count, 'move')}, ${formatCount(effects.refused_count, 'joiner')} refused, ` +
    `${formatDuration(1000 * effects.stalled_seconds)} stalled in total, ${changes}${effects.is_partial ? ' (incomplete data)' : ''}.`;
}

/** @param {Cluster} cluster @param {Incident} incident */
function renderIncident(cluster, incident) {
  const startMs = Date.parse(incident.started_at);
  const progress = incident.ended_at ? `ended after ${formatDuration(Date.parse(incident.ended_at) - startMs)}` :
    describeOpenDuration(cluster, incident.started_at, incident.unconfirmed_since);
  const date = formatDate(startMs) === formatDate(cluster.time) ? '' : `${formatDate(startMs)} `;
  const omitted = incident.late_viewer_count ? ` Left out: ${formatNumber(incident.late_viewer_count)} passive players of late logs.` : '';
  // The start moves by a moment when a ledger adopts another's record.
  const key = `${incident.category}/${Math.round(startMs / 60_000)}`;
  return createElement('li', {class: incident.ended_at ? 'resolved' : incident.severity, 'data-key': key},
    createElement('a', {href: buildHash({atMs: startMs + INCIDENT_LINK_DELAY_MS})}, date + formatTime(startMs)), ` ${incident.summary}`,
    renderNote(`${progress}. ${describeImpact(incident.impact)}${omitted}`),
    renderDisclosure('Its findings',
      renderTable(['Kind', 'Name', 'From', 'Until'], incident.entries.map((entry) => [entry.kind, ...buildMemberRow(cluster, entry)]), '', 2)));
}

/** @param {Cluster} cluster @param {Incident[]} incidents @param {number | undefined} atMs */
export function renderIncidents(cluster, incidents, atMs) {
  const openFirst = [...incidents].sort((a, b) => Number(Boolean(a.ended_at)) - Number(Boolean(b.ended_at)));
  return renderPanel('incidents', atMs === undefined ? 'Recent incidents' : `Incidents at ${formatTime(atMs)}`,
    incidents.length ? createElement('ul', {}, ...openFirst.map((incident) => renderIncident(cluster, incident))) : renderNote('None on record.'));
}
