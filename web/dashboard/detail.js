// The side panel for one PoP, provider, region, ISP or cohort.

import {fetchJSON} from './api.js';
import {describeAudience, describeBitrateSample, formatViewerCount, isCurrent} from './coverage.js';
import {createElement, renderNote, renderTable} from './dom.js';
import {renderGroupFigures} from './figures.js';
import {formatBitrate, formatCount, formatNumber, formatPercent, formatRate, formatTime} from './format.js';
import {renderGroups} from './overview.js';
import {buildPeriod} from './period.js';
import {getPopState} from './pops.js';
import {buildHash, renderLink} from './route.js';
import {fetchHistory} from './series.js';

/** @import {Breakdown, Cluster, Decision, Detail, DetailKind, Explanation, Incident, Pop, Route} from './types.js' */

const DECISION_COUNT = 10;

/** @param {string} name */
const escapeGlob = (name) => name.replace(/[*?[\\]/g, '\\$&');

/** @param {string} text */
const renderHeading = (text) => createElement('h3', {}, text);

/** @param {string} name @param {...Node} children */
const renderDetail = (name, ...children) =>
  [createElement('a', {class: 'close', href: buildHash({detail: undefined})}, 'Close'), createElement('h2', {}, name), ...children];

/** @param {Error} error */
const renderError = (error) => createElement('p', {class: 'warning'}, error.message);

/** @param {Breakdown} breakdown */
function renderTotal({total, silent_edges: silentEdges}) {
  const omitted = silentEdges.length ? ` Not counted: the viewers of ${silentEdges.join(', ')}.` : '';
  if (!isCurrent(total.coverage)) {
    return createElement('p', {class: 'warning'}, `The audience is unknown.${omitted}`);
  }
  if (total.viewer_count === 0) {
    return createElement('p', {}, `No viewer plays here now.${omitted}`);
  }
  const bitrate = total.mean_bitrate_kbps === undefined ? 'an unknown bitrate' : formatBitrate(total.mean_bitrate_kbps);
  return createElement('p', {}, `${formatViewerCount(total)} ${total.viewer_count === 1 ? 'viewer' : 'viewers'} at ${bitrate}${describeBitrateSample(total)}, ` +
    `${formatPercent(total.stall_ratio)} stalled.${omitted}`);
}

/** @param {Pop} pop */
const renderPopFigures = (pop) => renderTable(['Figure', 'Value'], [
  ['State', getPopState(pop)], [pop.is_premium ? 'Premium provider' : 'Provider', renderLink('provider', pop.provider)],
  ['Region', renderLink('region', pop.region)],
  ['Viewers leaving', formatRate(pop.departures_per_second)], ['Viewers arriving from other PoPs', formatRate(pop.arrivals_per_second)],
  ['Last report', pop.reported_at ? formatTime(pop.reported_at) : 'none'], ['Load', formatBitrate(pop.load_kbps)],
  ['Reported capacity', formatBitrate(pop.capacity_kbps)], ['Estimated capacity', formatBitrate(pop.estimated_capacity_kbps)],
  ['Headroom, viewers in 10 s', formatNumber(pop.headroom)],
  ['Bitrate at which demand fits', pop.level_kbps === 0 ? 'any' : formatBitrate(pop.level_kbps)],
], '');

/** Explains the viewers that a drained PoP still has. @param {Cluster} cluster @param {Pop} pop */
function renderRemainingViewers({freeze, mode}, {is_drained: isDrained, viewer_count: viewerCount = 0, passive_count: passiveCount = 0}) {
  if (!isDrained || viewerCount === 0) {
    return [];
  }
  const otherCause = freeze.is_frozen ? 'stay while steering is frozen' : mode === 'shadow' ? 'stay, because shadow mode moves nobody' :
    `${mode === 'canary' ? 'stay if they are outside the canary, and otherwise ' : ''}leave with a report or poll, once another PoP has headroom`;
  return [createElement('p', {id: 'remaining', class: 'warning'}, `${formatCount(viewerCount, 'viewer')} ${viewerCount === 1 ? 'remains' : 'remain'} on this drained PoP.`,
    passiveCount > 0 && ` ${formatNumber(passiveCount)} have passive players, which take no directive and stay until they rejoin or fail over.`,
    viewerCount > passiveCount && ` ${formatNumber(viewerCount - passiveCount)} ${otherCause}.`)];
}

/** @param {Pop[]} pops */
const renderPopStates = (pops) => renderTable(['PoP', 'State', 'Viewers', 'Stalled'],
  pops.map((pop) => [renderLink('pop', pop.name), getPopState(pop), formatViewerCount(pop), formatPercent(pop.stall_ratio, 1)]), 'No PoP.', 2);

/** @param {Breakdown} breakdown @param {string} heading */
const renderCohorts = (breakdown, heading = 'Worst cohorts now') => [renderHeading(heading), renderTotal(breakdown),
  renderGroups('cohort', breakdown.cohorts, describeAudience(breakdown.total.coverage, 'There are no viewers.'))];

/** @param {Decision} decision */
function renderDecision(decision) {
  const telemetry = decision.is_hold ? 'held without fresh telemetry' : `telemetry up to ${formatNumber(decision.telemetry_age_ms / 1000, 1)} s old`;
  const paths = decision.paths.filter((path) => path.share > 0 || path.departure_rate > 0);
  return createElement('article', {},
    createElement('b', {}, `Sequence ${decision.sequence}${decision.issued_at ? ` at ${formatTime(decision.issued_at)}` : ''}`),
    decision.sequence > 0 && renderNote(`epoch ${decision.epoch}, ${telemetry}`),
    createElement('ul', {}, ...decision.reasons.map((reason) => createElement('li', {}, reason))),
    renderTable(['Path', 'Arrivals', 'Leaving', 'Ceiling'], paths.map((path) => [renderLink('pop', path.pop),
      formatPercent(path.share, 1), `${formatPercent(path.departure_rate, 1)}/s`, formatBitrate(path.effective_ceiling_kbps)]), ''),
    renderNote(`${decision.paths.length - paths.length} more paths are fallbacks only.`));
}

/** @param {string} cohort @param {number | undefined} atMs */
async function loadCohort(cohort, atMs) {
  const query = {cohort, count: String(DECISION_COUNT), ...atMs !== undefined && {at: new Date(atMs).toISOString()}};
  /** @type {[Breakdown, Explanation | Error]} */
  const [breakdown, explanation] = await Promise.all([
    fetchJSON('v1/audience', {cohorts: cohort}), fetchJSON('v1/decisions', query).catch((error) => error),
  ]);
  const decisions = explanation instanceof Error ? [renderError(explanation)] : [
    renderNote(`Shard ${explanation.shard} last renewed the first one at ${formatTime(explanation.renewed_at)}. Beyond the rates under Leaving, ` +
      'an edge moves a single viewer whose download is late or fails to another of the paths, and a player may fail over by itself.'),
    ...(explanation.shared_ceilings ?? []).map((shared) => renderNote(`On ${shared.pop}, shared playlists have given the groups of players without ` +
      `the module ${shared.rungs_kbps.join(', ')} kbit/s of ${shared.channel}${shared.effective_at ? ` since ${formatTime(shared.effective_at)}` : ''}, ` +
      'in place of the ceilings below.')),
    ...explanation.decisions.map(renderDecision),
  ];
  return [renderHeading('Viewers now'), renderTotal(breakdown),
    renderGroups('pop', breakdown.pops, describeAudience(breakdown.total.coverage, 'The cohort has no viewers.')),
    renderHeading(atMs === undefined ? 'Decisions' : `Decisions at ${formatTime(atMs)}`), ...decisions];
}

/** @param {string} region */
const fetchRegionAudience = (region) => fetchJSON('v1/audience', {cohorts: `${escapeGlob(region)}/*/*`});

/** The viewers of a failed PoP have moved, so one without viewers has the cohorts of its region. @param {Pop} pop */
async function loadPopCohorts({name, region, viewer_count: viewerCount}) {
  return viewerCount === 0 ? [renderNote('No viewer plays from this PoP now.'), ...renderCohorts(await fetchRegionAudience(region), `Worst cohorts of ${region} now`)] :
    renderCohorts(await fetchJSON('v1/audience', {pop: name}));
}

/** Returns the present state of a PoP, provider, region or ISP. @param {Cluster} cluster @param {Detail} detail */
async function loadPresentState(cluster, {kind, name}) {
  const pops = cluster.pops.filter((pop) => name === (kind === 'provider' ? pop.provider : kind === 'region' ? pop.region : pop.name));
  const glob = escapeGlob(name);
  switch (kind) {
    case 'pop':
      return [renderHeading('State now'), ...pops.flatMap((pop) => [...renderRemainingViewers(cluster, pop), renderPopFigures(pop)]), ...(await Promise.all(pops.map(loadPopCohorts))).flat()];
    case 'region':
      return [renderHeading('PoPs now'), renderPopStates(pops), ...renderCohorts(await fetchRegionAudience(name))];
    case 'isp':
      return renderCohorts(await fetchJSON('v1/audience', {cohorts: `*/${glob}/*`}));
    default:
      return [renderHeading('PoPs now'), renderPopStates(pops)];
  }
}

/** @param {Cluster} cluster @returns {Detail[]} */
export function listSearchTargets({pops, regions, isps}) {
  /** @param {DetailKind} kind @param {string[]} names */
  const listTargets = (kind, names) => [...new Set(names)].map((name) => ({kind, name}));
  return [...listTargets('provider', pops.map((pop) => pop.provider)), ...listTargets('region', regions.map((region) => region.name)),
    ...listTargets('pop', pops.map((pop) => pop.name)), ...listTargets('isp', isps)];
}

/** Returns what text names, in any letter case. The panel explains a name that does not exist. @param {Cluster} cluster @param {string} text @returns {Detail} */
export function findSearchTarget(cluster, text) {
  /** @type {Detail[]} */
  const regionalISPs = cluster.regions.flatMap((region) => cluster.isps.map((isp) => ({kind: 'isp', name: `${region.name}/${isp}`})));
  return [...listSearchTargets(cluster), ...regionalISPs].find(({name}) => name.toLowerCase() === text.toLowerCase()) ??
    {kind: text.split('/').length > 2 ? 'cohort' : 'pop', name: text};
}

/**
 * A view of the past leaves out the present state, which would contradict it.
 * @param {Route} route
 * @param {() => Promise<Node[]>} load
 */
const loadIfLive = async ({atMs}, load) => atMs === undefined ? load() :
  [createElement('p', {class: 'note'}, 'The breakdown of the viewers is not recorded. ', createElement('a', {href: buildHash({atMs: undefined})}, 'Show the present'))];

/** Returns the panel's content, which is empty if route selects nothing. @param {Route} route @param {Cluster} cluster @param {Incident[]} incidents */
export async function loadDetail(route, cluster, incidents) {
  if (!route.detail) {
    return [];
  }
  const {kind, name} = route.detail;
  try {
    if (kind === 'cohort') {
      return renderDetail(name, ...await loadCohort(name, route.atMs));
    }
    if (kind === 'isp' && name.includes('/') && !cluster.isps.includes(name)) {
      // The history has no series for an ISP within one region.
      return renderDetail(name, ...await loadIfLive(route, async () => renderCohorts(await fetchJSON('v1/audience', {cohorts: `${escapeGlob(name)}/*`}))));
    }
    if (!listSearchTargets(cluster).some((target) => target.name === name)) {
      throw new Error('No PoP, provider, region or ISP has this name. A cohort is written as region/isp/device.');
    }
    const [samples, presentState] = await Promise.all([fetchHistory(kind, name), loadIfLive(route, () => loadPresentState(cluster, {kind, name}))]);
    return renderDetail(name, renderGroupFigures(samples, buildPeriod(route, cluster, samples, incidents)), ...presentState);
  } catch (error) {
    return renderDetail(name, renderError(/** @type {Error} */ (error)));
  }
}
