// The grid of PoPs: one card per region, one bar per PoP.

import {createElement, renderPanel} from './dom.js';
import {HIGH_STALL_RATIO} from './figures.js';
import {formatNumber, formatPercent} from './format.js';
import {buildHash, renderLink} from './route.js';

/** @import {Cluster, GroupMoment, Moment, Pop, PopMoment} from './types.js' */

const BUSY_LOAD_RATIO = 0.97;
const STATES = ['healthy', 'busy', 'degraded', 'silent', 'drained', 'unknown'];

/** Returns undefined if the load is unknown. @param {PopMoment & Partial<Pop>} pop */
const getLoadRatio = (pop) => pop.capacity_kbps && pop.load_kbps !== undefined ? pop.load_kbps / pop.capacity_kbps : pop.load_ratio;

/** @param {PopMoment} pop */
export function getPopState(pop) {
  if (pop.is_drained) {
    return pop.health === 'healthy' ? 'drained' : `${pop.health}, drained`;
  }
  return pop.health === 'healthy' && (getLoadRatio(pop) ?? 0) >= BUSY_LOAD_RATIO ? 'busy' : pop.health;
}

/** @param {Pop} configured Gives the provider. @param {PopMoment} pop @param {string} countSuffix */
function renderPop(configured, pop, countSuffix) {
  const loadRatio = getLoadRatio(pop);
  const height = Math.min(100, Math.round(100 * (loadRatio ?? 0)));
  const load = loadRatio === undefined ? 'load unknown' : `${formatPercent(loadRatio, 0)} load`;
  const className = `pop ${getPopState(pop).replace(',', '')}${loadRatio === undefined ? ' load-unknown' : ''}`;
  const label = `${pop.name}: ${getPopState(pop)}, ${load}, ${formatNumber(pop.viewer_count)}${countSuffix} viewers`;
  const href = buildHash({detail: {kind: 'pop', name: pop.name}});
  // The keyboard reaches a PoP through its region, which saves a tab stop for each.
  return createElement('a', {class: className, href, tabindex: -1, title: label, 'aria-label': label},
    createElement('svg', {viewBox: '0 0 1 100', preserveAspectRatio: 'none'}, createElement('rect', {y: 100 - height, width: 1, height})),
    createElement('span', {class: configured.is_premium ? 'premium' : ''}, [...configured.provider][0]));
}

/** @param {GroupMoment} region @param {string} countSuffix @param {Element[]} pops */
function renderRegion(region, countSuffix, pops) {
  const isStalling = (region.stall_ratio ?? 0) >= HIGH_STALL_RATIO;
  const viewers = region.viewer_count?.toLocaleString('en-US', {notation: 'compact'}).concat(countSuffix) ?? 'unknown';
  return createElement('div', {class: 'region'},
    createElement('p', {}, createElement('b', {}, renderLink('region', region.name)),
      createElement('span', {class: isStalling ? 'critical' : 'note'}, isStalling ? `${formatPercent(region.stall_ratio, 0)} stall` : viewers)),
    createElement('div', {}, ...pops));
}

/** Shows the PoPs of cluster as they were at moment, or else as they are. @param {Cluster} cluster @param {Moment} [moment] */
export function renderPops(cluster, moment) {
  const {regions, pops} = moment ?? cluster;
  /** @param {GroupMoment} group */
  const getCountSuffix = (group) => (moment ? moment.is_partial : group.coverage?.state === 'partial') ? '+' : '';
  /** Settings only append PoPs, so an index names the same one at any time. @param {GroupMoment} region */
  const renderPopsOf = (region) => pops.flatMap((pop, index) =>
    cluster.pops[index]?.region === region.name ? [renderPop(cluster.pops[index], pop, getCountSuffix(pop))] : []);
  return renderPanel('pops', `${pops.length} PoPs, by load and health`,
    createElement('div', {class: 'regions'}, ...regions.map((region) => renderRegion(region, getCountSuffix(region), renderPopsOf(region)))),
    createElement('p', {class: 'legend'}, ...STATES.map((state) => createElement('span', {class: state}, state)),
      createElement('i', {}, 'Letter: provider, underlined if premium. Dotted: load unknown.')));
}
