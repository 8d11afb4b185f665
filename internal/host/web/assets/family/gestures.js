// Tells a new gesture from the second half of a double one, wherever the first half was. That may have closed a sheet, or moved the tiles.

// A press repeats the one before if it begins within so many milliseconds of its end, and is on the same element. So it does
// within so many pixels of that place, if another element has come there since.
const [bounce, reach] = [500, 24];

/** @type {MouseEvent | undefined} */
let last;
let [endedAt, repeats, displaced] = [0, false, false];

/** @param {MouseEvent} before @param {MouseEvent} event */
const isDisplaced = (before, event) =>
  event.type === "pointerdown" && Math.hypot(event.pageX - before.pageX, event.pageY - before.pageY) <= reach && document.elementFromPoint(before.clientX, before.clientY) !== before.target;

/** @param {MouseEvent} event */
function note(event) {
  const before = event.type === last?.type && event.timeStamp - endedAt <= bounce ? last : undefined;
  displaced = before !== undefined && isDisplaced(before, event);
  [repeats, last, endedAt] = [displaced || event.target === before?.target, event, event.timeStamp];
}

addEventListener("pointerdown", note, true);
addEventListener("pointerup", ({ timeStamp }) => (endedAt = timeStamp), true);
// A key's click has no detail. Enter in a field clicks its button.
addEventListener("click", (event) => event.detail || note(event), true);
// What has been typed since is meant.
addEventListener("beforeinput", () => (last = undefined), true);

// cameUnderTheFinger tells whether the present press is such a second half, on something that the first did not touch.
export const cameUnderTheFinger = () => displaced;

// once has a control ignore the click of any second half.
/** @template {HTMLElement} E @param {E} control */
export function once(control) {
  const ignore = (/** @type {Event} */ event) => {
    if (!repeats) return;
    event.preventDefault();
    event.stopImmediatePropagation();
  };
  control.addEventListener("click", ignore, true);
  return control;
}
