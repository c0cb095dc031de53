// Polls the admin API, and shows when its data has gone stale.

import {renderCohortDetail, renderDetail, renderError, renderPopDetail} from './detail.js';
import {buildDetailHash, updateChildren} from './dom.js';
import {formatDuration, formatTime} from './format.js';
import {renderBadges, renderOverview} from './overview.js';

/** @import {Cluster, Sample} from './types.js' */

const POLL_INTERVAL_MS = 1000;
const DETAIL_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 8000;
const STALE_AFTER_MS = 4000;
const MAX_SAMPLE_COUNT = 900;
const DECISION_COUNT = 10;

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {Cluster | undefined} */
let cluster;
/** @type {Sample[]} */
let timeline = [];
/** When cluster.time last advanced. It is on the browser's clock, which need not agree with the ledger's. */
let updatedAt = Date.now();
let lastErrorText = '';

/** @param {string} path @param {Record<string, string>} query */
async function fetchJSON(path, query = {}) {
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, {
    headers: {Authorization: `Bearer ${sessionStorage.getItem('token')}`}, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  getElement('login').hidden = response.status !== 401 && response.status !== 403;
  if (!response.ok) {
    const problem = await response.json().catch(() => ({detail: response.statusText}));
    throw new Error(problem.detail);
  }
  return response.json();
}

async function refreshOverview() {
  try {
    /** @type {[Cluster, Sample[]]} */
    const [next, samples] = await Promise.all([
      fetchJSON('v1/status'), fetchJSON('v1/timeline', {after_ms: String(timeline.at(-1)?.time_ms ?? 0)}),
    ]);
    if (next.time !== cluster?.time) {
      updatedAt = Date.now();
    }
    const lastSampleMs = timeline.at(-1)?.time_ms ?? 0;
    timeline = [...timeline, ...samples.filter((sample) => sample.time_ms > lastSampleMs)].slice(-MAX_SAMPLE_COUNT);
    cluster = next;
    lastErrorText = '';
    updateChildren(getElement('badges'), renderBadges(cluster));
    updateChildren(getElement('overview'), renderOverview(cluster, timeline));
  } catch (error) {
    lastErrorText = ` (${/** @type {Error} */ (error).message})`;
  }
  updateStaleness();
}

function updateStaleness() {
  const ageMs = Date.now() - updatedAt;
  const isStale = ageMs > STALE_AFTER_MS && (cluster !== undefined || getElement('login').hidden === true);
  document.body.classList.toggle('stale', isStale);
  getElement('stale').hidden = !isStale;
  getElement('stale').textContent =
    `Stale: no new data for ${formatDuration(ageMs)}${lastErrorText}. Every ledger serves this page on its admin address.`;
  getElement('updated').textContent = cluster ? `${cluster.source}, ${formatTime(cluster.time)} UTC` : '';
}

/** @param {string | null} pop @param {string | null} cohort */
async function loadDetail(pop, cohort) {
  try {
    if (pop !== null && cluster) {
      return renderPopDetail(cluster, pop, await fetchJSON('v1/audience', {pop}));
    }
    if (cohort !== null) {
      const [breakdown, explanation] = await Promise.all([
        fetchJSON('v1/audience', {cohorts: cohort}),
        fetchJSON('v1/decisions', {cohort, count: String(DECISION_COUNT)}).catch((error) => error),
      ]);
      return renderCohortDetail(cohort, breakdown, explanation);
    }
    return [];
  } catch (error) {
    return renderDetail(pop ?? cohort ?? '', renderError(/** @type {Error} */ (error)));
  }
}

async function refreshDetail() {
  const hash = location.hash;
  const route = new URLSearchParams(hash.slice(1));
  const children = await loadDetail(route.get('pop'), route.get('cohort'));
  if (hash === location.hash) {
    updateChildren(getElement('detail'), children);
    getElement('detail').hidden = children.length === 0;
  }
}

/** Moves a token from the URL's fragment, which no server sees, to the tab's storage. */
function takeToken() {
  const route = new URLSearchParams(location.hash.slice(1));
  const token = route.get('token');
  if (token !== null) {
    sessionStorage.setItem('token', token);
    route.delete('token');
    history.replaceState(null, '', `#${route}`);
  }
}

/** @param {string} id @param {(value: string) => void} handle Receives the value of the form's only input. */
function handleForm(id, handle) {
  getElement(id).addEventListener('submit', (event) => {
    event.preventDefault();
    handle(/** @type {HTMLInputElement} */ (getElement(id).querySelector('input')).value.trim());
  });
}

/** @param {() => Promise<void>} refresh @param {number} intervalMs */
async function startPolling(refresh, intervalMs) {
  await refresh();
  setTimeout(() => startPolling(refresh, intervalMs), intervalMs);
}

takeToken();
handleForm('login', (token) => {
  sessionStorage.setItem('token', token);
  refreshOverview();
});
handleForm('search', (name) => {
  location.hash = buildDetailHash(name.includes('/') ? 'cohort' : 'pop', name);
});
addEventListener('hashchange', () => {
  takeToken();
  refreshDetail();
});
addEventListener('keydown', (event) => {
  if (event.key === 'Escape') {
    location.hash = '';
  }
});
setInterval(updateStaleness, POLL_INTERVAL_MS);
await startPolling(refreshOverview, POLL_INTERVAL_MS);
await startPolling(refreshDetail, DETAIL_INTERVAL_MS);
