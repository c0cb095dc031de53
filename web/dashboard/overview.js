import {renderChannels} from './channels.js';
import {renderComparisons} from './comparison.js';
import {describeAudience, formatViewerCount, isCurrent} from './coverage.js';
import {createElement, renderNote, renderPanel, renderTable} from './dom.js';
import {renderLiveFigures, renderPastFigures} from './figures.js';
import {renderFindings, renderIncidents} from './findings.js';
import {formatBitrate, formatDollars, formatDuration, formatMode, formatNumber, formatPercent} from './format.js';
import {renderPops} from './pops.js';
import {renderLink} from './route.js';

/** @import {Cluster, ClusterNode, Coverage, Group, Incident, Moment, Period, Sample, Shard} from './types.js' */

const ROLES = ['ledger', 'controller', 'edge', 'aggregator', 'pop-agent'];

/** @param {'pop' | 'cohort'} kind @param {Group[]} groups @param {string} emptyText */
export function renderGroups(kind, groups, emptyText) {
  return renderTable([kind === 'pop' ? 'PoP' : 'Cohort', 'Viewers', 'Stalled', 'Bitrate'], groups.map((group) => [
    renderLink(kind, group.name), formatViewerCount(group), formatPercent(group.stall_ratio, 1), formatBitrate(group.mean_bitrate_kbps),
  ]), emptyText);
}

/** @param {Cluster['moves']} moves @param {Coverage} coverage */
export function renderMoves(moves, coverage) {
  return renderTable(['From', 'To', 'Viewers/s'],
    moves.map((move) => [renderLink('pop', move.from), renderLink('pop', move.to), formatNumber(move.per_second) + (coverage.state === 'partial' ? '+' : '')]),
    describeAudience(coverage, 'No viewer is moving.'), 2);
}

/** @param {ClusterNode} node */
function renderNode(node) {
  const state = node.is_silent ? 'silent' : node.unready_reason ? 'busy' : 'healthy';
  const leads = node.role === 'ledger' ? ' leader' : ` leads ${node.led_group_count}`;
  return createElement('span', {class: `node ${state}`, title: `${node.name}: ${node.is_silent ? 'silent' : node.unready_reason ?? 'ready'}`},
    node.name.replace(`${node.role}-`, ''), !node.is_silent && node.led_group_count > 0 && createElement('i', {}, leads));
}

/** @param {Shard} shard */
function renderShard(shard) {
  if (!isCurrent(shard.coverage)) {
    return createElement('span', {class: 'shard unknown', title: `Shard ${shard.id} (${shard.region}): unknown`}, '?');
  }
  const hasAllReplicas = shard.replicas.every((replica) => shard.current_replicas.includes(replica));
  const state = !shard.leader || shard.halt_reason ? 'degraded' : hasAllReplicas ? 'healthy' : 'busy';
  const leader = shard.halt_reason ?? (shard.leader ? `led by ${shard.leader} in epoch ${shard.epoch}` : 'no leader');
  return createElement('span', {class: `shard ${state}`, title: `Shard ${shard.id} (${shard.region}): ${leader}; ` +
    `current replicas: ${shard.current_replicas.join(', ') || 'none'}`}, String(shard.current_replicas.length));
}

/** @param {Cluster} cluster */
function renderCluster(cluster) {
  /** @param {string} label @param {Element[]} items */
  const renderRow = (label, items) => [createElement('dt', {}, label), createElement('dd', {}, ...items)];
  return renderPanel('cluster', 'Leaders and replicas', createElement('dl', {},
    ...ROLES.flatMap((role) => renderRow(role, cluster.nodes.filter((node) => node.role === role).map(renderNode))),
    ...renderRow('replicas by shard', cluster.shards.map(renderShard))));
}

/** @param {Cluster} cluster */
function renderOverrides({overrides, time, may_be_superseded: mayBeSuperseded}) {
  return overrides.length > 0 && !mayBeSuperseded && renderPanel('overrides', 'Overrides', renderTable(['ID', 'Override', 'Author', 'Reason', 'Expires in'],
    overrides.map((override) => [String(override.id), override.description, override.author, override.reason,
      formatDuration(Date.parse(override.expires_at) - Date.parse(time))]), '', 4));
}

/** @param {Cluster} cluster */
function renderLateAudiences({late_audiences: audiences = [], time}) {
  return audiences.length > 0 && renderPanel('late', 'Passive players from late logs, which the other figures leave out',
    renderTable(['Provider', 'Age', 'Viewers', 'Bitrate', 'With an error', 'With a stall', 'Sample'], audiences.map((late) => [
      renderLink('provider', late.provider), formatDuration(Date.parse(time) - Date.parse(late.as_of)),
      formatNumber(late.viewer_count) + (late.is_partial ? '+' : ''), formatBitrate(late.delivered_kbps), formatPercent(late.error_share, 1),
      formatPercent(late.stall_share, 1), `${formatNumber(late.sample_count)} over ${formatDuration(1000 * late.span_seconds)}`]), ''));
}

/** @param {Cluster} cluster */
export function renderBadges(cluster) {
  /** @param {string} className @param {string} text */
  const renderBadge = (className, text) => createElement('span', {class: `badge ${className}`}, text);
  if (cluster.may_be_superseded) {
    return [renderBadge('unknown', 'settings unknown')];
  }
  return [
    renderBadge(cluster.mode === 'active' ? 'healthy' : 'drained', formatMode(cluster)),
    ...cluster.freeze.is_frozen ? [renderBadge('degraded', 'frozen')] : [],
    ...cluster.budget.is_cap_pending ? [renderBadge('busy', 'cap pending')] : [],
    renderBadge('unknown', `settings version ${cluster.settings_version}`),
  ];
}

/** @param {Cluster} cluster @param {Incident[]} incidents @param {number | undefined} atMs */
export const renderLists = (cluster, incidents, atMs) => [renderFindings(cluster), renderIncidents(cluster, incidents, atMs)];

/** @param {Cluster} cluster @param {Moment | Error | undefined} moment */
function renderMoment(cluster, moment) {
  if (!moment || moment instanceof Error) {
    return [renderNote(`The PoPs, overrides and cap are unknown: ${moment?.message}.`)];
  }
  return [renderPops(cluster, moment), renderPanel('past-controls', 'Cap and overrides',
    createElement('p', {}, `The cap was ${formatDollars(moment.cap_dollars)}.`, moment.is_frozen && ' Steering was frozen.'),
    renderTable(['Override'], moment.overrides.map((description) => [description]), 'No override was active.'))];
}

/**
 * Leaves out the panels about the present if period has a selected moment.
 * @param {Cluster} cluster
 * @param {Sample[]} samples
 * @param {Period} period
 * @param {Moment | Error | undefined} moment
 */
export function renderOverview(cluster, samples, period, moment) {
  if (period.atMs !== undefined) {
    return [renderPastFigures(samples, period, period.atMs), ...renderMoment(cluster, moment),
      renderNote('Search for a PoP, provider, region or ISP to see its figures at this moment, or for a cohort to see its decisions.')];
  }
  return [
    renderLiveFigures(cluster, samples, period),
    renderPops(cluster),
    createElement('div', {id: 'controls'}, renderLateAudiences(cluster), renderOverrides(cluster), renderComparisons(cluster), renderChannels(cluster)),
    createElement('div', {id: 'lists'},
      renderPanel('cohorts', 'Worst cohorts, by stalls, then share of top bitrate',
        renderGroups('cohort', cluster.worst_cohorts, describeAudience(cluster.audience.coverage, 'There are no viewers.'))),
      renderPanel('moves', 'Moves under way', renderMoves(cluster.moves, cluster.audience.coverage)), renderCluster(cluster)),
  ];
}
