import {measureBuffer, PlaybackMeter} from './meter.js';
import {startPlayer} from './players.js';

const SAMPLE_INTERVAL_MS = 250;
const RESTART_DELAY_MS = 1000;
const CHART_SAMPLE_COUNT = 240;
const CHART_HEIGHT_SECONDS = 12;

/** @param {string} selector */
const findElement = (selector) => /** @type {any} */ (document.querySelector(selector));

/** @type {HTMLVideoElement} */
const video = findElement('video');
const meter = new PlaybackMeter(video);
let status = {pathway: '', ceilingKbps: 0};
const withoutModule = new URLSearchParams(location.search).has('without-module');
let servingOrigin = '';
let sampleIndex = 0;

/** @param {string} text */
function logEvent(text) {
  findElement('#events').prepend(Object.assign(document.createElement('li'), {textContent: `${new Date().toLocaleTimeString()} ${text}`}));
}

/** @param {typeof status} updated */
function showStatus(updated) {
  const pathway = updated.pathway || status.pathway;
  if (pathway !== status.pathway) {
    logEvent(`The edge directs the player to ${pathway}`);
  }
  if (updated.ceilingKbps !== status.ceilingKbps) {
    logEvent(`The ceiling is ${updated.ceilingKbps} kbit/s`);
  }
  status = {pathway, ceilingKbps: updated.ceilingKbps};
  findElement('#ceiling').textContent = `${status.ceilingKbps} kbit/s`;
}

/**
 * Shows the origin of the latest segment that the browser has received.
 * @param {PerformanceObserverEntryList} list
 */
function showServingOrigin(list) {
  const entries = /** @type {PerformanceResourceTiming[]} */ (list.getEntries());
  const segment = entries.findLast(({name, responseStatus}) => name.includes('/segment-') && responseStatus === 200);
  if (segment) {
    [servingOrigin] = new URL(segment.name).hostname.split('.');
    findElement('#pathway').textContent = servingOrigin;
    findElement('#pathway').dataset.pathway = servingOrigin;
  }
}

function samplePlayback() {
  const bufferSeconds = measureBuffer(video);
  meter.takeSample();
  findElement('#picture').textContent = video.videoHeight ? `${video.videoWidth} × ${video.videoHeight}` : '–';
  findElement('#buffer').textContent = `${bufferSeconds.toFixed(1)} s`;
  findElement('#stalled').textContent = `${(meter.totals.stalledMs / 1000).toFixed(1)} s`;

  const chart = findElement('#chart');
  const bar = document.createElementNS('http://www.w3.org/2000/svg', 'rect');
  const attributes = {x: sampleIndex++, y: CHART_HEIGHT_SECONDS - bufferSeconds, width: 1, height: bufferSeconds, 'data-pathway': servingOrigin};
  Object.entries(attributes).forEach(([name, value]) => bar.setAttribute(name, String(value)));
  chart.append(bar);
  chart.setAttribute('viewBox', `${sampleIndex - CHART_SAMPLE_COUNT} 0 ${CHART_SAMPLE_COUNT} ${CHART_HEIGHT_SECONDS}`);
  if (chart.childElementCount > CHART_SAMPLE_COUNT) {
    chart.firstElementChild.remove();
  }
}

/** @param {string} name */
function addOriginControls(name) {
  const controls = findElement('#origin').content.firstElementChild.cloneNode(true);
  controls.dataset.pathway = controls.querySelector('legend').textContent = name;
  for (const button of controls.querySelectorAll('button')) {
    button.addEventListener('click', async () => {
      const response = await fetch(`/origins/${name}/${button.value}`, {method: 'PUT'});
      logEvent(response.ok ? `${name} is ${button.value}` : await response.text());
      await showOrigins();
    });
  }
  return findElement('#origins').appendChild(controls);
}

async function showOrigins() {
  const origins = await fetch('/origins').then((response) => response.json()).catch(() => undefined);
  findElement('#offline').hidden = Boolean(origins);
  for (const controls of document.querySelectorAll('fieldset')) {
    controls.disabled = !origins;
    controls.getElementsByTagName('output')[0].textContent = 'No data';
  }
  for (const origin of origins ?? []) {
    const controls = findElement(`fieldset[data-pathway="${origin.name}"]`) ?? addOriginControls(origin.name);
    controls.querySelector('output').textContent = `Sent ${origin.load_kbps} kbit in the last second`;
    for (const button of controls.querySelectorAll('button')) {
      button.ariaPressed = String(button.value === origin.condition);
    }
  }
}

let isPausedByViewer = false;

/** @param {boolean} isPaused */
function setPaused(isPaused) {
  isPausedByViewer = isPaused;
  findElement('#pause').textContent = isPaused ? 'Play' : 'Pause';
}

async function togglePause() {
  setPaused(!isPausedByViewer);
  if (isPausedByViewer) {
    meter.suspend();
    video.pause();
  } else {
    // A video without a source starts once it has one, and a pause before then rejects this promise.
    await video.play().catch(() => undefined);
  }
}

/** @type {Promise<{destroy: () => unknown} | void>} The player, once all requested restarts have ended. */
let currentPlayer = Promise.resolve();
let restartTimer = 0;

function restartPlayer() {
  clearTimeout(restartTimer);
  currentPlayer = currentPlayer.then(async (previous) => {
    await previous?.destroy();
    const started = await startPlayer(video, {
      kind: findElement('#kind').value,
      withoutModule,
      onChange: showStatus,
      onRefusal: (description) => logEvent(`The request for a session failed (${description}), and will be repeated`),
      onFatalError: restartAfterError,
    });
    logEvent(`New session in cohort ${started.playback.cohort}`);
    if (withoutModule) {
      findElement('#ceiling').textContent = `that of group ${started.playback.token.split('.')[1]}`;
    } else {
      showStatus({pathway: started.playback.pathway, ceilingKbps: started.playback.ceiling_kbps});
    }
    return started;
  }).catch(restartAfterError);
}

/** @param {unknown} description */
function restartAfterError(description) {
  logEvent(`The player failed: ${description}`);
  clearTimeout(restartTimer);
  restartTimer = window.setTimeout(restartPlayer, RESTART_DELAY_MS);
}

// A player starts the video by itself, also if the viewer paused it while it waited for admission.
video.addEventListener('play', () => isPausedByViewer && video.pause());
findElement('#kind').addEventListener('change', () => {
  setPaused(false);
  meter.suspend();
  video.pause();
  restartPlayer();
});
findElement('#pause').addEventListener('click', togglePause);
new PerformanceObserver(showServingOrigin).observe({type: 'resource'});
setInterval(samplePlayback, SAMPLE_INTERVAL_MS);
setInterval(showOrigins, 1000);
restartPlayer();
await showOrigins();
