import {startPlayer} from './players.js';

const SAMPLE_INTERVAL_MS = 250;
const CHART_SAMPLE_COUNT = 240;
const CHART_HEIGHT_SECONDS = 12;

/** @param {string} selector */
const findElement = (selector) => /** @type {any} */ (document.querySelector(selector));

/** @type {HTMLVideoElement} */
const video = findElement('video');
let status = {pathway: '', ceilingKbps: 0};
let stalledMs = 0;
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
  Object.assign(findElement('#pathway'), {textContent: pathway}).dataset.pathway = pathway;
  findElement('#ceiling').textContent = `${status.ceilingKbps} kbit/s`;
}

function samplePlayback() {
  const {buffered, currentTime} = video;
  const bufferSeconds = buffered.length > 0 ? Math.max(buffered.end(buffered.length - 1) - currentTime, 0) : 0;
  if (video.played.length > 0 && video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA) {
    stalledMs += SAMPLE_INTERVAL_MS;
  }
  findElement('#picture').textContent = video.videoHeight ? `${video.videoWidth} × ${video.videoHeight}` : '–';
  findElement('#buffer').textContent = `${bufferSeconds.toFixed(1)} s`;
  findElement('#stalled').textContent = `${(stalledMs / 1000).toFixed(1)} s`;

  const chart = findElement('#chart');
  const bar = document.createElementNS('http://www.w3.org/2000/svg', 'rect');
  const attributes = {x: sampleIndex++, y: CHART_HEIGHT_SECONDS - bufferSeconds, width: 1, height: bufferSeconds, 'data-pathway': status.pathway};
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
  for (const origin of await (await fetch('/origins')).json()) {
    const controls = findElement(`fieldset[data-pathway="${origin.name}"]`) ?? addOriginControls(origin.name);
    controls.querySelector('output').textContent = `Sent ${origin.load_kbps} kbit in the last second`;
    for (const button of controls.querySelectorAll('button')) {
      button.ariaPressed = String(button.value === origin.condition);
    }
  }
}

/** @type {ReturnType<typeof startPlayer> | undefined} */
let current;

function restartPlayer() {
  const previous = current;
  current = (async () => {
    await (await previous)?.destroy();
    stalledMs = 0;
    const started = await startPlayer(video, {kind: findElement('#kind').value, onChange: showStatus, onFatalError: restartAfterError});
    logEvent(`New session in cohort ${started.playback.cohort}`);
    showStatus({pathway: started.playback.pathway, ceilingKbps: started.playback.ceiling_kbps});
    return started;
  })();
}

let restartTimer = 0;

/** @param {string} description */
function restartAfterError(description) {
  logEvent(`The player failed: ${description}`);
  clearTimeout(restartTimer);
  restartTimer = window.setTimeout(restartPlayer, 1000);
}

findElement('#kind').addEventListener('change', restartPlayer);
setInterval(samplePlayback, SAMPLE_INTERVAL_MS);
setInterval(showOrigins, 1000);
restartPlayer();
await showOrigins();
