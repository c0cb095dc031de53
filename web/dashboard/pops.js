// The grid of PoPs: one card per region, one bar per PoP.

import {formatViewerCount} from './coverage.js';
import {createElement, renderPanel} from './dom.js';
import {HIGH_STALL_RATIO} from './figures.js';
import {formatBitrate, formatPercent} from './format.js';
import {buildHash, renderLink} from './route.js';

/** @import {Cluster, Group, Pop} from './types.js' */

const BUSY_LOAD_RATIO = 0.97;
const STATES = ['healthy', 'busy', 'degraded', 'silent', 'drained', 'unknown'];

/** Returns undefined if the load is unknown. @param {Pop} pop */
const getLoadRatio = (pop) => pop.capacity_kbps && pop.load_kbps !== undefined ? pop.load_kbps / pop.capacity_kbps : undefined;

/** @param {Pop} pop */
export function getPopState(pop) {
  if (pop.is_drained) {
    return pop.health === 'healthy' ? 'drained' : `${pop.health}, drained`;
  }
  return pop.health === 'healthy' && (getLoadRatio(pop) ?? 0) >= BUSY_LOAD_RATIO ? 'busy' : pop.health;
}

/** @param {Pop} pop */
function renderPop(pop) {
  const loadRatio = getLoadRatio(pop);
  const height = Math.min(100, Math.round(100 * (loadRatio ?? 0)));
  const load = loadRatio === undefined ? 'load unknown' : `${formatPercent(loadRatio, 0)} of ${formatBitrate(pop.capacity_kbps)}`;
  const className = `pop ${getPopState(pop).replace(',', '')}${loadRatio === undefined ? ' load-unknown' : ''}`;
  const label = `${pop.name}: ${getPopState(pop)}, ${load}, ${formatViewerCount(pop)} viewers`;
  const href = buildHash({detail: {kind: 'pop', name: pop.name}});
  // The keyboard reaches a PoP through its region, which saves a tab stop for each.
  return createElement('a', {class: className, href, tabindex: -1, title: label, 'aria-label': label},
    createElement('svg', {viewBox: '0 0 1 100', preserveAspectRatio: 'none'}, createElement('rect', {y: 100 - height, width: 1, height})),
    createElement('span', {class: pop.is_premium ? 'premium' : ''}, [...pop.provider][0]));
}

/** @param {Group} region @param {Pop[]} pops */
function renderRegion(region, pops) {
  const isStalling = (region.stall_ratio ?? 0) >= HIGH_STALL_RATIO;
  const count = region.viewer_count?.toLocaleString('en-US', {notation: 'compact'}) ?? 'unknown';
  const viewers = region.coverage.state === 'partial' ? `${count}+` : count;
  return createElement('div', {class: 'region'},
    createElement('p', {}, createElement('b', {}, renderLink('region', region.name)),
      createElement('span', {class: isStalling ? 'critical' : 'note'}, isStalling ? `${formatPercent(region.stall_ratio, 0)} stall` : viewers)),
    createElement('div', {}, ...pops.map(renderPop)));
}

/** @param {Cluster} cluster */
export function renderPops(cluster) {
  return renderPanel('pops', `${cluster.pops.length} PoPs, by load and health`,
    createElement('div', {class: 'regions'},
      ...cluster.regions.map((region) => renderRegion(region, cluster.pops.filter((pop) => pop.region === region.name)))),
    createElement('p', {class: 'legend'}, ...STATES.map((state) => createElement('span', {class: state}, state)),
      createElement('i', {}, 'Letter: provider, underlined if premium. Dotted: load unknown.')));
}
