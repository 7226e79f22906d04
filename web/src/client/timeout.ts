/** Like `AbortSignal.timeout`, but `renew` starts the wait again. */
export function renewableTimeout(waitMs: number): { signal: AbortSignal; renew: () => void; cancel: () => void } {
  const controller = new AbortController();
  let timer: ReturnType<typeof setTimeout> | undefined;
  const cancel = () => clearTimeout(timer);
  const renew = () => {
    cancel();
    timer = setTimeout(
      () => controller.abort(new DOMException("the reply did not come in time", "TimeoutError")),
      waitMs,
    );
  };
  renew();
  return { signal: controller.signal, renew, cancel };
}
