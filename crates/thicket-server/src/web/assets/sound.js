// The sound and vibration for an urgent message.

const TONE_FREQUENCIES_HZ = [880, 660, 880, 660];
const TONE_DURATION_S = 0.18;
const MIN_INTERVAL_MS = 3000;

/** @type {AudioContext | undefined} */
let context;
let playedAtMs = -Infinity;

function resumeAudio() {
  context ??= new AudioContext();
  context.resume().catch(console.warn);
  return context;
}

// A browser allows sound only from a context that was started during a gesture of the user.
for (const type of ["pointerup", "keydown"]) addEventListener(type, resumeAudio, true);

export function playUrgentAlert() {
  if (performance.now() - playedAtMs < MIN_INTERVAL_MS) return;
  playedAtMs = performance.now();
  navigator.vibrate?.([300, 100, 300]);
  const audio = resumeAudio();
  const oscillator = new OscillatorNode(audio, { type: "triangle" });
  TONE_FREQUENCIES_HZ.forEach((frequency, index) =>
    oscillator.frequency.setValueAtTime(frequency, audio.currentTime + index * TONE_DURATION_S),
  );
  oscillator.connect(audio.destination);
  oscillator.start();
  oscillator.stop(audio.currentTime + TONE_FREQUENCIES_HZ.length * TONE_DURATION_S);
}
