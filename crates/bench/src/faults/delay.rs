//! Packet delays through a TUN device, since many kernels lack `netem`.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

const MAX_PACKET_BYTES: usize = 1 << 16;
const MAX_QUEUED_PACKET_COUNT: usize = 1 << 16;

/// Creates the interface `name`, which receives each packet again `delay` after sending it. Its
/// threads end when the interface is deleted.
pub(super) fn create_delay_interface(name: &str, delay: Duration) -> io::Result<()> {
    let mut reader = open_tun_device(name)?;
    let mut writer = reader.try_clone()?;
    let (sender, receiver) = mpsc::sync_channel::<(Instant, Vec<u8>)>(MAX_QUEUED_PACKET_COUNT);
    thread::spawn(move || {
        let mut buffer = vec![0; MAX_PACKET_BYTES];
        while let Ok(length) = reader.read(&mut buffer) {
            drop(sender.try_send((Instant::now() + delay, buffer[..length].to_vec())));
        }
    });
    thread::spawn(move || {
        receiver.into_iter().try_for_each(|(due_time, packet)| {
            thread::sleep(due_time.saturating_duration_since(Instant::now()));
            writer.write_all(&packet)
        })
    });
    Ok(())
}

fn open_tun_device(name: &str) -> io::Result<File> {
    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    // SAFETY: all zeros are a valid `ifreq`, which is the type that `TUNSETIFF` reads and writes.
    let result = unsafe {
        let mut request = std::mem::zeroed::<libc::ifreq>();
        for (character, byte) in request.ifr_name.iter_mut().zip(name.bytes()) {
            *character = byte as libc::c_char;
        }
        request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
        libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request)
    };
    if result == 0 { Ok(device) } else { Err(io::Error::last_os_error()) }
}
