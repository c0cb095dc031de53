// Polls the admin API, handles input, and shows when the data has gone stale.

import {AuthenticationError, fetchJSON, hasToken, removeToken, saveToken} from './api.js';
import {findPointedTime} from './chart.js';
import {findSearchTarget, listSearchTargets, loadDetail} from './detail.js';
import {createElement, getElement, updateChildren} from './dom.js';
import {formatDuration, formatTime} from './format.js';
import {renderBadges, renderLists, renderOverview} from './overview.js';
import {buildPeriod, updateTimeControls} from './period.js';
import {buildHash, readRoute} from './route.js';
import {fetchServiceSeries} from './series.js';

/** @import {Cluster, Incident, Moment, Sample} from './types.js' */

const POLL_INTERVAL_MS = 1000;
const DETAIL_INTERVAL_MS = 3000;
const STALE_AFTER_MS = 4000;
const MAX_ENDED_INCIDENT_COUNT = 20;

/** @type {Cluster | undefined} */
let cluster;
/** @type {Incident[]} */
let incidents = [];
/** @type {Sample[]} */
let samples = [];
/** When cluster.time last advanced. It is on the browser's clock, which need not agree with the ledger's. */
let updatedAt = Date.now();
let lastErrorText = '';
/** The element that had the focus when the side panel opened. @type {HTMLElement | null} */
let detailOpener = null;

/** @param {boolean} isSignedIn @param {string} errorText Shown if a token has been entered. */
function showSignIn(isSignedIn, errorText = '') {
  const wasHidden = getElement('login').hidden;
  document.body.classList.toggle('signed-out', !isSignedIn);
  getElement('login').hidden = isSignedIn;
  getElement('login-error').hidden = !hasToken();
  getElement('login-error').textContent = errorText;
  if (wasHidden && !isSignedIn) {
    getElement('token').focus();
  }
}

async function refreshOverview() {
  const hash = location.hash;
  const route = readRoute();
  const at = route.atMs === undefined ? undefined : new Date(route.atMs).toISOString();
  try {
    /** @type {[Cluster, Sample[], Incident[], Moment | Error | undefined]} */
    const [nextCluster, nextSamples, nextIncidents, moment] = await Promise.all([fetchJSON('v1/status'), fetchServiceSeries(),
      fetchJSON('v1/incidents', at ? {from: at, until: at} : {limit: String(MAX_ENDED_INCIDENT_COUNT)}),
      at && fetchJSON('v1/timeline/moment', {at}).catch((error) => error)]);
    if (hash !== location.hash) {
      return;
    }
    if (nextCluster.time !== cluster?.time) {
      updatedAt = Date.now();
    }
    cluster = nextCluster;
    samples = nextSamples;
    incidents = nextIncidents;
    lastErrorText = '';
    showSignIn(true);
    updateChildren(getElement('badges'), renderBadges(cluster));
    updateChildren(getElement('names'), listSearchTargets(cluster).map(({kind, name}) => createElement('option', {value: name}, kind)));
    updateChildren(getElement('attention'), renderLists(cluster, incidents, route.atMs));
    updateChildren(getElement('overview'), renderOverview(cluster, samples, buildPeriod(route, cluster, samples, incidents), moment));
  } catch (error) {
    lastErrorText = ` (${/** @type {Error} */ (error).message})`;
    if (error instanceof AuthenticationError) {
      showSignIn(false, 'The ledger did not accept that token.');
    } else if (!getElement('login').hidden) {
      showSignIn(false, `The ledger does not answer${lastErrorText}. The page keeps trying. Every ledger serves it on its admin address.`);
    }
  }
  updateStaleness();
}

function updateStaleness() {
  const ageMs = Date.now() - updatedAt;
  const isStale = ageMs > STALE_AFTER_MS && getElement('login').hidden === true;
  document.body.classList.toggle('stale', isStale);
  getElement('stale').hidden = !isStale;
  getElement('stale').textContent =
    `Stale: no new data for ${formatDuration(ageMs)}${lastErrorText}. Every ledger serves this page on its admin address.`;
  getElement('updated').textContent = cluster ? `${cluster.source}, ${formatTime(cluster.time)} UTC` : '';
  if (cluster) {
    updateTimeControls(readRoute(), cluster, samples, isStale);
  }
}

async function refreshDetail() {
  const hash = location.hash;
  const children = cluster ? await loadDetail(readRoute(), cluster, incidents) : [];
  if (hash !== location.hash) {
    return;
  }
  const panel = getElement('detail');
  const wasHidden = panel.hidden;
  const previousTitle = panel.querySelector('h2')?.textContent;
  updateChildren(panel, children);
  panel.hidden = children.length === 0;
  if (wasHidden) {
    detailOpener = /** @type {HTMLElement | null} */ (document.activeElement);
  }
  if (panel.querySelector('h2')?.textContent !== previousTitle) {
    panel.scrollTop = 0;
    (panel.hidden ? detailOpener : panel)?.focus();
  }
}

async function refreshPage() {
  await refreshOverview();
  await refreshDetail();
}

/** Moves a token from the URL's fragment, which no server sees, to the browser's storage. */
function takeToken() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const token = parameters.get('token');
  if (token !== null) {
    saveToken(token);
    parameters.delete('token');
    history.replaceState(null, '', `#${parameters}`);
  }
}

/** @param {number} timeMs The present, or a later time, gives the live view. */
const buildTimeHash = (timeMs) => buildHash({atMs: cluster && timeMs < Date.parse(cluster.time) - STALE_AFTER_MS ? timeMs : undefined});

/** @param {string} id @param {(value: string) => void} handle Receives the value of the form's only input. */
function handleForm(id, handle) {
  getElement(id).addEventListener('submit', (event) => {
    event.preventDefault();
    const input = /** @type {HTMLInputElement} */ (getElement(id).querySelector('input'));
    handle(input.value.trim());
    input.value = '';
  });
}

/** @param {() => Promise<void>} refresh @param {number} intervalMs */
async function startPolling(refresh, intervalMs) {
  await refresh();
  setTimeout(() => startPolling(refresh, intervalMs), intervalMs);
}

takeToken();
handleForm('login', (token) => {
  saveToken(token);
  refreshPage();
});
handleForm('search', (name) => {
  location.hash = buildHash({detail: cluster && findSearchTarget(cluster, name)});
});
getElement('sign-out').addEventListener('click', () => {
  removeToken();
  location.reload();
});
getElement('moment').addEventListener('change', (event) => {
  const slider = /** @type {HTMLInputElement} */ (event.target);
  const hash = buildTimeHash(slider.value === slider.max ? Infinity : slider.valueAsNumber);
  // Consecutive moves of the slider share one entry of the browser's history.
  if (history.state?.isFromSlider) {
    location.replace(hash);
  } else {
    location.hash = hash;
  }
  history.replaceState({isFromSlider: true}, '');
});
addEventListener('click', (event) => {
  const timeMs = findPointedTime(event);
  if (timeMs !== undefined) {
    location.hash = buildTimeHash(timeMs);
  }
});
addEventListener('hashchange', () => {
  takeToken();
  refreshOverview();
  refreshDetail();
});
addEventListener('keydown', (event) => {
  if (event.key === 'Escape') {
    location.hash = buildHash({detail: undefined});
  }
});
setInterval(updateStaleness, POLL_INTERVAL_MS);
await startPolling(refreshOverview, POLL_INTERVAL_MS);
await startPolling(refreshDetail, DETAIL_INTERVAL_MS);
