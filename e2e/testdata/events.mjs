// Follows an address with an EventSource, and prints what it gives.
const source = new EventSource(process.argv[2]);
source.addEventListener("start", () => console.log("start"));
source.onmessage = (event) => {
  const { value, missed } = JSON.parse(event.data);
  console.log(missed ? `missed ${missed}` : `value ${value}`);
};
source.onerror = () => {
  if (source.readyState === EventSource.CLOSED) {
    console.log("closed");
    process.exit();
  }
};
process.stdin.resume().on("end", () => process.exit());
